//! `relay lab`, as outside scripts use it: its files, its last line and its exit code.

use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::Value;

const SMOKE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/smoke.toml");

struct Outcome {
    code: i32,
    last_line: Value,
    stderr: String,
}

fn lab(dir: &Path, args: &[&str]) -> Outcome {
    let output =
        Command::new(env!("CARGO_BIN_EXE_relay")).env_clear().current_dir(dir).arg("lab").args(args).output();
    let output = output.unwrap();
    let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    let last_line = stdout.lines().last().map_or(Value::Null, |line| serde_json::from_str(line).unwrap());
    Outcome { code: output.status.code().unwrap(), last_line, stderr }
}

#[test]
fn a_run_scores_the_same_when_checked_again_unless_its_history_was_changed() {
    let dir = tempfile::tempdir().unwrap();
    let dir = dir.path();
    let run = lab(dir, &["run", SMOKE, "--out", "run", "--simulate", "--set", "load.open_sessions=7"]);
    assert_eq!((run.code, &run.last_line["violations"]), (0, &0.into()), "{}", run.stderr);
    let read = |name| fs::read_to_string(dir.join("run").join(name)).unwrap();
    assert!(read("scenario.toml").contains("open_sessions = 7"));
    assert!(read("report.html").starts_with("<!doctype html>"));

    let again = lab(dir, &["check", "run"]);
    assert_eq!((again.code, again.last_line), (0, run.last_line));

    fs::write(dir.join("run/history.jsonl"), read("history.jsonl").replacen("],[1,", "],[0,", 1)).unwrap();
    let changed = lab(dir, &["check", "run", "--json"]);
    assert_eq!((changed.code, &changed.last_line["violations"]), (1, &1.into()));
    assert!(changed.stderr.contains("promise 2 (in order) broken"), "{}", changed.stderr);
}

#[test]
fn a_redraw_is_another_history_of_the_same_world_and_redraw_0_is_the_seeds_own() {
    for command in [&["run", SMOKE, "--simulate"][..], &["fuzz", "--ordinary", "--seeds", "3"]] {
        let files = |redraw: &[&str]| {
            let dir = tempfile::tempdir().unwrap();
            lab(dir.path(), &[command, &["--out", "."], redraw].concat());
            ["scenario.toml", "history.jsonl"].map(|name| fs::read(dir.path().join(name)).unwrap())
        };
        let [zero, one, one_again, two] = ["0", "1", "1", "2"].map(|redraw| files(&["--redraw", redraw]));
        assert!(files(&[]) == zero && one == one_again);
        assert!(zero[0] == one[0] && zero[1] != one[1] && one[1] != two[1]);
    }
}

#[test]
fn an_unknown_field_is_named_before_anything_runs() {
    let dir = tempfile::tempdir().unwrap();
    for flag in ["--set", "--strategy"] {
        let run = lab(dir.path(), &["run", SMOKE, "--out", "run", flag, "haste=1"]);
        assert_eq!((run.code, run.stderr.contains("haste")), (2, true), "{}", run.stderr);
    }
    assert!(!dir.path().join("run").exists());
}

#[test]
fn real_transport_is_refused_as_processes_and_loss_without_it() {
    let dir = tempfile::tempdir().unwrap();
    for (setting, field) in [("network.real_transport=true", "real_transport"), ("network.loss=0.1", "loss")]
    {
        let run = lab(dir.path(), &["run", SMOKE, "--out", "run", "--set", setting]);
        assert_eq!((run.code, run.stderr.contains(field)), (2, true), "{}", run.stderr);
    }
}

#[test]
fn a_fuzzed_seed_can_be_kept_and_checked() {
    let dir = tempfile::tempdir().unwrap();
    let fuzz = lab(dir.path(), &["fuzz", "--ordinary", "--seeds", "3", "--out", "seed"]);
    assert_eq!((fuzz.code, &fuzz.last_line["seeds"]), (0, &1.into()), "{}", fuzz.stderr);
    assert_eq!(lab(dir.path(), &["check", "seed"]).last_line["violations_by_promise"]["exact"], 0);
}

#[test]
fn out_replaces_an_earlier_run_and_nothing_else() {
    let dir = tempfile::tempdir().unwrap();
    let (dir, smoke) = (dir.path(), fs::read(SMOKE).unwrap());
    let run = |out| lab(dir, &["run", SMOKE, "--out", out, "--simulate"]);
    for name in ["scenario.toml", "history.jsonl", "report.html"] {
        fs::write(dir.join(name), &smoke).unwrap();
        let refused = run(".");
        assert_eq!((refused.code, refused.stderr.contains(name)), (2, true), "{}", refused.stderr);
        assert_eq!(fs::read(dir.join(name)).unwrap(), smoke);
        fs::remove_file(dir.join(name)).unwrap();
    }
    assert_eq!([run("run").code, run("run").code], [0, 0]);
}
