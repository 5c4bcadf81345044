"""Which results scripts/gate reuses. Cargo builds a tiny workspace of the project's shape, whose `relay` prints scores."""

import os
import re
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from gating import kept, ranks, records, sources

ROOT = Path(__file__).resolve().parent.parent
JOBS = ["cpus:real:1", "lan:real:1"]


def manifest(name, *needs, rest=""):
    lines = "".join(f'relay-{need} = {{ path = "../{need}" }}\n' for need in needs)
    return f'[package]\nname = "{name}"\nversion = "0.1.0"\nedition = "2024"\n[dependencies]\n{lines}{rest}'


def library(version):
    return {
        f"vendor/dice-{version}/Cargo.toml": manifest("dice", rest="[features]\nloaded = []\n").replace("0.1.0", version),
        f"vendor/dice-{version}/.cargo-checksum.json": '{"files": {}}',
        f"vendor/dice-{version}/src/lib.rs": "",
    }


FILES = {
    "Cargo.toml": '[workspace]\nmembers = ["crates/*"]\nresolver = "3"\n[profile.release]\nopt-level = 0\n',
    ".cargo/config.toml": '[source]\ncrates-io.replace-with = "here"\nhere.directory = "vendor"\n',
    **library("1.0.0"),
    **library("1.0.1"),
    "crates/protocol/Cargo.toml": manifest("relay-protocol", rest='dice = "1"\n'),
    "crates/protocol/src/lib.rs": 'pub const BROKEN: u32 = 0; pub const TABLE: &str = include_str!("../table.txt");',
    "crates/protocol/table.txt": "",
    "crates/lab/Cargo.toml": manifest("relay-lab", "protocol"),
    "crates/lab/src/lib.rs": "pub use relay_protocol::BROKEN;",
    "crates/gateway/Cargo.toml": manifest("relay-gateway", "protocol"),
    "crates/gateway/src/lib.rs": "",
    "crates/relay/Cargo.toml": manifest("relay", "gateway", "lab", "protocol"),
    "crates/relay/src/main.rs": "mod chat; mod lab; mod output; fn main() { lab::run() }",
    "crates/relay/src/chat.rs": "",
    "crates/relay/src/lab/mod.rs": "pub fn run() { crate::output::scores(relay_lab::BROKEN) }",
    "crates/relay/src/output.rs": r'pub fn scores(broken: u32) { println!("{{\"false_routes\":{broken}}}") }',
    records.BREAKERS: "",
}


class Checkout:
    def __init__(self, root, cache):
        self.root, self.cache = root, cache
        self.environment = {**os.environ, "XDG_CACHE_HOME": str(cache), "CARGO_TARGET_DIR": str(root / "target")}

    def append(self, name, text):
        (self.root / name).parent.mkdir(parents=True, exist_ok=True)
        with (self.root / name).open("a") as file:
            file.write(text)

    def replace(self, name, old, new):
        text = (self.root / name).read_text()
        assert old in text
        (self.root / name).write_text(text.replace(old, new))

    def program(self, name, script):
        """Puts a shell script on the path."""
        self.append(f"bin/{name}", f"#!/bin/sh\n{script}\n")
        (self.root / "bin" / name).chmod(0o755)
        self.environment["PATH"] = f"{self.root}/bin:{os.environ['PATH']}"

    def run(self, *command):
        return subprocess.run(command, cwd=self.root, env=self.environment, capture_output=True, text=True, check=False)

    def gate(self, *flags):
        return self.run(sys.executable, "-B", "scripts/gate", *JOBS, *flags)

    def reused(self, *flags):
        """How many of the jobs a gate that passes did not run."""
        gate = self.gate(*flags)
        assert gate.returncode == 0, gate.stdout + gate.stderr
        count = len(JOBS) - gate.stderr.count(" took ")
        assert sum(map(int, re.findall(r"reused (\d+) of", gate.stderr))) == count
        return count

    def entries(self):
        return {path: path.read_text() for path in self.cache.rglob("*") if path.is_file()}


@pytest.fixture(scope="module")
def first(tmp_path_factory):
    checkout = Checkout(tmp_path_factory.mktemp("first"), tmp_path_factory.mktemp("cache"))
    for folder in ["scripts", "scenarios"]:
        shutil.copytree(ROOT / folder, checkout.root / folder)
    (checkout.root / records.BREAKERS).unlink()
    for name, text in FILES.items():
        checkout.append(name, text)
    checkout.run("cargo", "generate-lockfile").check_returncode()
    assert checkout.reused() == 0
    return checkout


@pytest.fixture
def clone(first, tmp_path):
    """In another folder, with nothing built, and with what the first one's gate has kept."""
    shutil.copytree(first.root, tmp_path / "a clone", ignore=shutil.ignore_patterns("target"), copy_function=shutil.copy)
    shutil.copytree(first.cache, tmp_path / "cache")
    return Checkout(tmp_path / "a clone", tmp_path / "cache")


def plant_a_fault(checkout):
    checkout.replace("crates/protocol/src/lib.rs", "= 0", "= 9")


def test_a_change_to_the_gateway_another_command_the_docs_or_the_tests_runs_and_builds_nothing(clone):
    for name in ["gateway/src/lib.rs", "relay/src/chat.rs", "protocol/tests/it.rs", "lab/tests/it.rs", "../docs/LAB.md"]:
        clone.append(f"crates/{name}", "// More.\n")
    clone.replace("crates/protocol/src/lib.rs", "pub const BROKEN", "//! What it is for.\n\npub const BROKEN")
    clone.append("crates/gateway/Cargo.toml", 'dice = "1"\n')
    clone.append("crates/lab/Cargo.toml", '[dev-dependencies]\ndice = "1"\n')
    clone.run("cargo", "generate-lockfile").check_returncode()
    clone.environment |= {"CI": "true", "CARGO_BUILD_JOBS": "1"}
    assert clone.reused() == 2
    assert not (clone.root / "target/gate").exists()


@pytest.mark.parametrize(
    "name, text",
    [
        ("crates/protocol/src/lib.rs", "pub fn more() {}"),
        ("crates/protocol/table.txt", "1"),
        ("crates/protocol/build.rs", "fn main() {}"),
        ("crates/lab/src/lib.rs", "pub fn more() {}"),
        ("crates/relay/src/main.rs", "pub fn more() {}"),
        ("crates/relay/src/lab/mod.rs", "pub fn more() {}"),
        ("crates/relay/src/output.rs", "pub fn more() {}"),
        ("scripts/gating/process.py", "ERROR_LINES = 5"),
        ("Cargo.toml", "overflow-checks = true"),
        (".cargo/config.toml", '[build]\nrustflags = ["-Coverflow-checks"]'),
    ],
)
def test_a_change_to_the_protocol_the_simulator_the_command_or_its_build_misses(clone, name, text):
    clone.append(name, text)
    assert clone.reused() == 0


def test_a_change_to_a_scenario_misses_for_its_own_jobs(clone):
    clone.replace("scenarios/lan.toml", "warmup_s = 60", "warmup_s = 61")
    assert [clone.reused(), clone.reused()] == [1, 2]


def test_another_redraw_misses_and_so_does_a_variant_with_other_settings(clone):
    assert clone.reused("--redraw", "1") == 0
    clone.append("scripts/gating/plan.py", 'VARIANTS["real"] += ["--set", "network.loss=0.1"]')
    assert clone.reused() == 0


def test_another_version_of_a_dependency_misses(clone):
    clone.replace("Cargo.lock", "1.0.1", "1.0.0")
    assert clone.reused() == 0


def test_a_feature_that_the_gateway_turns_on_in_a_dependency_of_the_protocol_misses(clone):
    clone.append("crates/gateway/Cargo.toml", 'dice = { version = "1", features = ["loaded"] }\n')
    clone.run("cargo", "generate-lockfile").check_returncode()
    assert clone.reused() == 0


def test_another_toolchain_misses(clone):
    clone.program("rustc", f'{shutil.which("rustc")} "$@" || exit\n[ "$1" != --version ] || echo patched')
    assert clone.reused() == 0


@pytest.mark.parametrize("name, value", [("RUSTFLAGS", "-Coverflow-checks"), ("CARGO_PROFILE_RELEASE_OPT_LEVEL", "1"), ("CFLAGS", "-O1")])
def test_other_build_flags_miss(clone, name, value):
    clone.environment[name] = value
    assert clone.reused() == 0


def test_a_given_binary_neither_uses_nor_changes_the_checkouts_results(clone):
    before = clone.entries()
    clone.program("relay", """echo '{"false_routes":0,"pace_p99":1}'""")
    assert clone.reused("--relay", "bin/relay", "--results", "results") == 0
    plant_a_fault(clone)
    assert clone.reused("--relay", "bin/relay", "--results", "results") == 2
    assert clone.entries() == before
    assert clone.gate("--results", "results").returncode == 1


@pytest.mark.parametrize("afterwards", ["", "sed -i 's/= 0/= 9/' $file"], ids=["for good", "and back"])
def test_nothing_is_kept_if_the_sources_change_during_the_build(clone, afterwards):
    before, cargo = clone.entries(), f'{shutil.which("cargo")} "$@"'
    plant_a_fault(clone)
    change = "file=crates/protocol/src/lib.rs; sed -i 's/= 9/= 0/' $file"
    clone.program("cargo", f'[ "$1" = build ] || exec {cargo}\n{change}\n{cargo}\n{afterwards}')
    gate = clone.gate()
    assert (gate.returncode, "changed while it was built" in gate.stderr) == (2, True)
    assert clone.entries() == before


def test_nothing_is_kept_of_a_scenario_that_changes_during_the_gate(clone):
    clone.program("relay", """echo >>"$3"; echo '{"false_routes":0}'""")
    assert clone.gate("--relay", "bin/relay", "--results", "results").returncode == 2
    assert not (clone.root / "results").exists()


def test_a_binary_that_is_replaced_during_the_gate_runs_no_job(clone):
    clone.program("relay", """echo 'exit 101' >new; /bin/mv new bin/relay; echo '{"false_routes":0}'""")
    assert clone.reused("--relay", "bin/relay", "--parallel", "1") == 0


def test_a_change_with_an_old_date_is_built(clone):
    clone.reused("--fresh")
    plant_a_fault(clone)
    os.utime(clone.root / "crates/protocol/src/lib.rs", (1, 1))
    assert clone.gate().returncode == 1


def test_what_another_checkout_has_built_since_is_not_trusted(first, clone):
    plant_a_fault(clone)
    # As with a registry. A library at another path would have Cargo build everything again anyway.
    clone.replace(".cargo/config.toml", '"vendor"', f'"{first.root}/vendor"')
    other = Checkout(first.root, clone.cache)
    other.environment = clone.environment
    other.reused("--fresh")
    assert clone.gate().returncode == 1


def test_a_kept_failure_fails_again(clone):
    plant_a_fault(clone)
    once, again = clone.gate("--keep-going"), clone.gate()
    assert (once.returncode, again.returncode, again.stdout) == (1, 1, once.stdout)
    assert "reused 2 of 2" in again.stderr


def test_a_fresh_gate_runs_every_job_and_fails_if_a_kept_result_was_not_true(clone):
    assert clone.reused("--fresh") == 0
    for path, text in clone.entries().items():
        path.write_text(text.replace('"false_routes": 0', '"false_routes": 1'))
    assert "FAILED: lan:real:1 gave other scores than were kept" in clone.gate("--fresh").stdout


def test_a_damaged_entry_or_a_cache_that_cannot_be_written_costs_only_time(clone):
    path, text = clone.entries().popitem()
    path.write_text(text[:20])
    assert [clone.reused(), clone.reused()] == [1, 2]
    clone.environment["XDG_CACHE_HOME"] = str(path)
    assert clone.reused() == 0


def test_a_commit_is_built_apart_for_a_comparison_and_shares_its_results_with_a_checkout_of_it(clone):
    others = "".join(rf',\"{score}\":0' for score in ranks.SCORES)
    clone.replace("crates/relay/src/output.rs", "{broken}", "{broken}" + others)
    identity = ["-c", "user.name=A", "-c", "user.email=a@example.org", "-c", "commit.gpgsign=false"]
    for command in [["init"], ["add", "--all"], ["commit", "--message", "The base"]]:
        clone.run("git", *identity, *command).check_returncode()
    assert clone.reused("--redraw", "7") == 0
    plant_a_fault(clone)
    gate = clone.gate("--against", "HEAD")
    assert "FAILED: lan:real:1 is worse than its base in broken" in gate.stdout, gate.stderr
    assert "reused 2 of 20" in gate.stderr
    assert '"false_routes":9' in clone.run(*clone.root.glob("target/gate/*/release/relay")).stdout
    assert not (clone.root / "target/release").exists()
    assert clone.gate("--against", "no-such-branch").returncode == 2


def entry(key):
    return {"job": key, "fingerprint": key, "scores": {"filler": key * 50_000}}


def test_the_least_recently_used_entry_goes_first(tmp_path):
    cache = kept.Cache(tmp_path, most=3)
    for age, key in enumerate("abc"):
        cache.put(entry(key))
        os.utime(tmp_path / key, (age, age))
    assert cache.get("a") == entry("a")
    cache.put(entry("d"))
    assert sorted(path.name for path in tmp_path.iterdir()) == ["a", "c", "d"]


def test_gates_that_run_at_once_see_only_whole_entries(tmp_path, capsys):
    def put_and_get(key):
        kept.Cache(tmp_path).put(entry(key))
        return kept.Cache(tmp_path).get(key) == entry(key)

    with ThreadPoolExecutor(8) as pool:
        assert all(pool.map(put_and_get, "ab" * 200))
    assert not capsys.readouterr().err


def test_this_projects_key_covers_the_simulator_and_all_below_it_and_no_more():
    files = {os.path.relpath(path, ROOT / "crates") for path in sources.read(ROOT).files}
    below = [f"{crate}/src/lib.rs" for crate in ["lab", "protocol", "model", "kernels", "disk"]]
    assert files >= {*below, "relay/src/main.rs", "relay/src/lab/run.rs", "relay/src/output.rs"}
    assert [name for name in files if re.match(r"net/|chat/|processes/|gateway/|gpu/|\w+/tests/|\.\./docs/|relay/src/(gateway|swarm)", name)] == []
