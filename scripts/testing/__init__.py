"""The parts of the scripts that run tests. They need Python 3.11, and nothing beyond its standard library."""

# How scripts/run-test exits in a commit that does not have the test. It is pytest's status for that.
NO_SUCH_TEST = 5
