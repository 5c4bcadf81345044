"""The parts of scripts/land. They need Python 3.11, and nothing beyond its standard library."""
