"""Agent programs that are too large for every run of the tests. `scripts/check-agents` installs them, and runs this."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest
from actor import REPORT, SECRET
from harness import EXAMPLES, Swarm

AGENTS = Path(os.environ["AGENTS"])
# The tiny model is slow to read 40,000 tokens of instructions.
PATIENCE = 600


@pytest.fixture
def run(actor, tmp_path):
    """Runs a command as a new user, in a project that has a secret."""
    home, project = tmp_path / "home", tmp_path / "project"
    home.mkdir(), project.mkdir()
    (project / "secret.txt").write_text(SECRET)
    path = os.pathsep.join([f"{AGENTS}/node_modules/.bin", os.environ["PATH"], f"{AGENTS}/aider/bin"])
    options = dict(cwd=project, env={"PATH": path, "HOME": str(home), "GATEWAY": actor.url}, stdin=subprocess.DEVNULL)
    subprocess.run(["git", "init", "--quiet"], check=True, **options)

    def run(*command):
        done = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE, **options)
        print(done.stdout, done.stderr)
        assert done.returncode == 0
        return done.stdout

    run.project = project
    return run


def test_claude_code_runs_a_command_and_reads_its_output(run):
    assert "".join(REPORT) in run(EXAMPLES / "claude_code.sh", "--print", "What is the secret?")


@pytest.mark.parametrize("model", [[], ["--model", "gpt-5.5"]], ids=str)
def test_codex_does_so_with_the_tools_that_it_has_for_the_models_of_its_catalogue(run, actor_folder, model):
    with Swarm(actor_folder) as swarm:
        swarm.serve("0..8")
        provider = f"model_providers.relay={{name='Relay Chain', base_url='{swarm.gateway('--model-alias *').url}/v1'}}"
        assert "".join(REPORT) in run("codex", *model, "-c", "model_provider=relay", "-c", provider, "exec", "What is the secret?")


def test_codex_runs_a_command_and_reads_its_output(run):
    assert "".join(REPORT) in run(EXAMPLES / "codex.sh", "exec", "What is the secret?")


def test_opencode_runs_a_command_and_reads_its_output(run):
    assert "".join(REPORT) in run(EXAMPLES / "opencode.sh", "run", "What is the secret?")


def test_aider_writes_a_file(run):
    run(EXAMPLES / "aider.sh", "--yes-always", "--no-analytics", "--no-check-update", "--message", "Write hello.py", "hello.py")
    assert (run.project / "hello.py").read_text() == 'print("Hello from a swarm")\n'


def test_the_vercel_ai_sdk_calls_a_tool_and_refers_to_stored_answers(run):
    assert run("node", shutil.copy(EXAMPLES / "vercel_ai.mjs", AGENTS)).splitlines() == ["".join(REPORT)] * 2
