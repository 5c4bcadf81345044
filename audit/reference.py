"""The single-machine run, which every answer must equal."""

import json
import subprocess


def reference(relay, model, requests):
    """Runs at the lowest priority, so as not to hold up the worlds that are still under way."""
    command = ["chrt", "--idle", "0", relay, "reference", "--quiet", "--device=cpu", "--threads=3", f"--model={model}"]
    lines = "".join(json.dumps(request) + "\n" for request in requests)
    answers = subprocess.run(command, input=lines, text=True, stdout=subprocess.PIPE, check=True).stdout
    # A text may hold U+0085 or U+2028, at which `splitlines` would cut too.
    return [json.loads(line) for line in answers.split("\n")[:-1]]
