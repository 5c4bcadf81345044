//! What a command saves is whole or absent, and no command replaces a file that it was not asked to.

use std::fs;
use std::path::Path;
use std::process::Command;

use relay_net::Identity;
use tempfile::tempdir;

use crate::harness::{Machine, Node, Process, relay};
use crate::tiny::Gguf;

/// `command` on a disk that takes no byte more.
fn on_a_full_disk(command: &Command) -> Process {
    let mut shell = Command::new("sh");
    shell.args(["-c", r#"trap "" XFSZ; ulimit -f 0; exec "$0" "$@""#]).arg(command.get_program());
    shell.envs(command.get_envs().filter_map(|(name, value)| Some((name, value?))));
    Process::start(shell.args(command.get_args()))
}

fn names(folder: &Path) -> Vec<String> {
    let mut names: Vec<_> =
        fs::read_dir(folder).unwrap().map(|file| file.unwrap().file_name().into_string().unwrap()).collect();
    names.sort();
    names
}

#[test]
fn a_key_or_an_export_that_cannot_be_written_leaves_nothing_in_the_way() {
    for command in ["key", "export --model seeded:1"] {
        let dir = tempdir().unwrap();
        let place = if command == "key" { dir.path().join("key") } else { dir.path().into() };
        let said = on_a_full_disk(relay(command).arg(&place)).until_event("error");
        assert!(said.text("message").contains("cannot write"));
        assert_eq!(names(dir.path()), [""; 0]);
        Process::start(relay(command).arg(&place)).expect_exit(0);
    }
}

#[test]
fn export_replaces_no_other_model_and_may_be_repeated() {
    let export = |dir: &Path| Process::start(relay("export --model seeded:1").arg(dir));
    for name in [
        "config.json",
        "model.safetensors",
        "model.safetensors.index.json",
        "fish.gguf",
        "pytorch_model.bin.index.json",
        "consolidated.safetensors",
    ] {
        let dir = tempdir().unwrap();
        fs::write(dir.path().join(name), "a week of training").unwrap();
        export(dir.path()).expect_error(2, &[name, "new folder"]);
        assert_eq!(names(dir.path()), [name]);
        assert_eq!(fs::read(dir.path().join(name)).unwrap(), b"a week of training");
    }
    let dir = tempdir().unwrap();
    (0..2).for_each(|_| drop(export(dir.path()).expect_exit(0).to_vec()));
}

#[test]
fn a_founder_on_a_full_disk_invites_nobody_and_starts_once_there_is_room() {
    let (ada, command) = (Machine::new(), "serve --invite --model seeded:1 --listen 127.0.0.1:0");
    assert!(on_a_full_disk(&ada.relay(command)).expect_exit(1).iter().all(|line| line.is("error")));
    let first = Node::of(ada.run(command)).peer;
    assert_eq!(Node::of(ada.run(command)).peer, first);
}

#[test]
fn data_replaces_none_of_the_files_that_were_in_its_folder() {
    for name in ["manifest", "swarm.json", "lock"] {
        let ada = Machine::new();
        Gguf::tiny(1).write(&ada.path(""), "tiny.gguf");
        fs::write(ada.path(name), "mine").unwrap();
        let mut peer = ada.run("serve --model tiny.gguf --span 0 --data .");
        let outcome = peer.until(|line| line.is("listening") || line.is("error"));
        assert_eq!(fs::read(ada.path(name)).unwrap(), b"mine");
        assert!(name == "lock" || outcome.text("message").contains(name));
    }
}

#[test]
fn another_program_s_identity_does_not_make_its_other_files_ours() {
    let ada = Machine::new();
    Gguf::tiny(1).write(&ada.path(""), "tiny.gguf");
    let founder = ada.serve("--model tiny.gguf --span 0");
    // Other programs keep an Ed25519 key in both of our forms.
    Identity::load_or_create(&ada.path("pair")).unwrap();
    for key in [vec![7; 32], fs::read(ada.path("pair/identity.key")).unwrap()] {
        for name in ["manifest", "swarm.json"] {
            for flags in ["--model tiny.gguf".into(), format!("--join {}", founder.address)] {
                let dir = tempdir().unwrap();
                fs::write(dir.path().join("identity.key"), &key).unwrap();
                fs::write(dir.path().join(name), "mine").unwrap();
                let mut peer = ada.run(&format!("serve {flags} --span 0 --data {}", dir.path().display()));
                let outcome = peer.until(|line| line.is("listening") || line.is("error"));
                assert_eq!(fs::read(dir.path().join(name)).unwrap(), b"mine", "{name}, {flags}");
                assert!(outcome.text("message").contains(name));
            }
        }
    }
}

#[cfg(unix)]
#[test]
fn a_pipe_in_the_place_of_the_pin_is_refused_and_not_waited_for() {
    let ada = Machine::new();
    assert!(Command::new("mkfifo").arg(ada.path("swarm.json")).status().unwrap().success());
    ada.run("serve --model seeded:1 --data .").expect_error(2, &["swarm.json", "another program's"]);
}

#[test]
fn a_file_that_is_put_in_a_peer_s_folder_later_is_not_lost() {
    let ada = Machine::new();
    Gguf::tiny(1).write(&ada.path(""), "tiny.gguf");
    drop(ada.serve("--model seeded:2 --span 0 --data own"));
    fs::write(ada.path("own/manifest"), "mine").unwrap();
    drop(ada.serve("--span 0 --data own"));
    let outcome = ada.run("serve --model tiny.gguf --span 0 --data own").next_line().unwrap();
    assert_eq!(fs::read(ada.path("own/manifest")).unwrap(), b"mine");
    assert!(outcome.text("message").contains("another program's"));

    // Where one of its own was, it cannot be told from damage. The peer comes back, and keeps a copy.
    let founder = ada.serve("--model tiny.gguf --span 0");
    let member = format!("--join {} --span 0 --data member", founder.address);
    drop(ada.serve(&member));
    for (names, copy) in [(&["manifest", "swarm.json"][..], "old"), (&["manifest"], "old2")] {
        names.iter().for_each(|name| fs::write(ada.path("member").join(name), copy).unwrap());
        (0..2).for_each(|_| drop(ada.serve(&member)));
        for name in names {
            assert_eq!(fs::read_to_string(ada.path(&format!("member/{name}.{copy}"))).unwrap(), copy);
        }
    }
    assert_eq!(names(&ada.path("member")).iter().filter(|name| name.contains(".old")).count(), 3);
}
