"""The parts of scripts/gate. They need Python 3.11, and nothing beyond its standard library."""

# A line of CI's log that begins so names a failure, by the command that repeats it alone. scripts/steps.sh writes the same.
AGAIN = "== FAILED, to repeat: "
