"""What the checks against other programs share."""

import argparse
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent


def parser(description, has_fixture=True):
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--relay", default=ROOT / "target/release/relay", help="the binary to check")
    if has_fixture:
        parser.add_argument("--write", action="store_true", help="record the fixture anew")
    return parser
