//! A model on the web: nobody stores more of it than their own blocks, and a bad line changes no bit.

use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::Value;
use tempfile::{TempDir, tempdir};

use crate::harness::{FAMILIES, Node, Process, Swarm, relay};
use crate::tiny::Gguf;
use crate::web_server::{Hub, TOKEN};

const CHUNK: u64 = relay_model::CHUNK_BYTES as u64;

fn with_hub(hub: &Hub, args: &str) -> Command {
    let mut command = relay(args);
    command.env("HF_ENDPOINT", &hub.endpoint).env("HF_TOKEN", TOKEN);
    command
}

fn answer(mut reference: Command) -> Value {
    let question = r#"{"prompt":[5,6,7],"max_tokens":9,"seed":1,"temperature":1}"#;
    Process::start(&mut reference).fed(question).expect_exit(0)[0].json.clone()
}

/// Of all files under `dir`.
fn stored_bytes(dir: &Path) -> u64 {
    let size = |path: &Path| if path.is_dir() { stored_bytes(path) } else { path.metadata().unwrap().len() };
    fs::read_dir(dir).into_iter().flatten().map(|entry| size(&entry.unwrap().path())).sum()
}

/// A hub with a model of 8 blocks, the length of its file, and a folder for everyone's disks.
fn published() -> (Hub, u64, TempDir) {
    let dir = tempdir().unwrap();
    let length = Gguf::tiny(8).write(dir.path(), "tiny-Q4_K_M.gguf").metadata().unwrap().len();
    (Hub::start(dir.path()), length, dir)
}

fn serve(hub: &Hub, dir: &TempDir, disk: &str, args: &str) -> Process {
    Process::start(with_hub(hub, &format!("serve {args} --weights")).arg(dir.path().join(disk)))
}

#[test]
fn only_the_founder_reads_the_whole_model_and_nobody_stores_it() {
    let (hub, length, dir) = published();
    let founder = Node::of(serve(&hub, &dir, "founder", "--model owner/model:q4_k_m --span 0"));
    assert!(
        (length..length + 2 * CHUNK).contains(&hub.take_sent_bytes()),
        "broken transfers go on, and do not repeat"
    );
    assert!(stored_bytes(&dir.path().join("founder")) < 4096);
    let mut swarm =
        Swarm::around(founder, dir.path().join("tiny-Q4_K_M.gguf").display().to_string().leak(), "");

    let url = format!("{}/owner/model/resolve/main/tiny-Q4_K_M.gguf", hub.endpoint);
    let mut direct =
        Node::of(serve(&hub, &dir, "direct", &format!("--join {} --model {url} --blocks 1..3", swarm.join)));
    direct.process.until_event("serving");
    let stored = stored_bytes(&dir.path().join("direct"));
    // It also reads the header, and one chunk to see that this is the swarm's model.
    assert!(stored < length / 4 && (stored..=stored + 2 * CHUNK + 1).contains(&hub.take_sent_bytes()));

    // These know no URL, so the founder passes their blocks through.
    let disk = |name| dir.path().join(name).display().to_string();
    let others =
        ["0..1", "3..8"].map(|blocks| swarm.serve(&format!("--blocks {blocks} --weights {}", disk(blocks))));
    others.iter().chain([&direct]).for_each(|node| swarm.until_listed(node));
    swarm.generate(20, 20).finish();
    assert!(stored_bytes(&dir.path().join("founder")) < 4096);
}

#[test]
fn a_founder_whose_download_fails_goes_on_from_the_part_that_it_reached() {
    let (hub, length, dir) = published();
    let found = || serve(&hub, &dir, "founder", "--model owner/model --span 0");
    hub.set_quota(length * 3 / 4);
    found().expect_error(2, &["owner/model", "403"]);
    hub.take_sent_bytes();
    hub.set_quota(u64::MAX);
    let founder = Node::of(found());
    assert!(hub.take_sent_bytes() < length * 2 / 3);

    // It is the same model as the file, and so the same swarm.
    let file = dir.path().join("tiny-Q4_K_M.gguf");
    drop(Node::start(&format!("--join {} --span 0 --model {}", founder.address, file.display())));

    // Hashes that were saved for another version of the file are not used.
    fs::write(&file, fs::read(&file).unwrap()).unwrap();
    drop(Node::of(found()));
    assert!(hub.take_sent_bytes() >= length);
}

#[test]
fn a_founder_s_data_folder_remembers_where_its_model_is() {
    let (hub, _, dir) = published();
    let data = format!("--data {}", dir.path().join("data").display());
    drop(Node::of(serve(&hub, &dir, "weights", &format!("--model owner/model --span 0 {data}"))));
    serve(&hub, &dir, "weights", &format!("--blocks 0..8 {data}")).until_event("serving");
}

#[test]
fn a_server_with_other_weights_is_refused_at_once_or_passed_over_for_peers() {
    let (hub, _, dir) = published();
    let mut swarm = Swarm::of(Gguf::tiny(8).write(dir.path(), "true").display().to_string().leak(), "");
    let volunteer = |tensor: &str| {
        let mut gguf = Gguf::tiny(8);
        gguf.tensors.get_mut(tensor).unwrap().bytes[99] ^= 1;
        gguf.write(dir.path(), "tiny-Q4_K_M.gguf");
        serve(&hub, &dir, "peer", &format!("--join {} --model owner/model --blocks 0..8", swarm.join))
    };
    volunteer("blk.7.attn_q.weight").expect_error(2, &["does not have the hashes of the swarm's model"]);

    let mut peer = Node::of(volunteer("blk.2.ffn_down.weight"));
    peer.process.until_event("serving");
    swarm.until_listed(&peer);
    swarm.generate(20, 20).finish();
}

#[test]
fn sharded_folders_and_split_files_are_read_by_name_and_by_url() {
    let family = Path::new(FAMILIES).join("deepseek-v3");
    for (dir, file) in [(family.join("folder"), ""), (family.clone(), "model-00001-of-00003.gguf")] {
        let hub = Hub::start(&dir);
        let expected = answer(relay(&format!("reference --model {}", dir.join(file).display())));
        let url = format!("{}/owner/model/resolve/main/{file}", hub.endpoint);
        for name in ["owner/model", format!("hf:owner/model@main/{file}").trim_end_matches('/'), &url] {
            assert_eq!(answer(with_hub(&hub, &format!("reference --model {name}"))), expected, "{name}");
        }
    }
}

#[test]
fn a_name_that_leads_nowhere_says_what_to_do() {
    let (hub, _, dir) = published();
    Gguf::tiny(1).write(dir.path(), "tiny-Q8_0.gguf");
    let open = |name: &str| with_hub(&hub, &format!("reference --model {name}"));
    Process::start(&mut open("owner/model"))
        .expect_error(2, &[":QUANTISATION", "tiny-Q4_K_M.gguf, tiny-Q8_0.gguf"]);
    Process::start(&mut open("owner/model/absent.gguf")).expect_error(2, &["absent.gguf", "404"]);
    Process::start(open("owner/model:Q8_0").env_remove("HF_TOKEN")).expect_error(2, &["401", "HF_TOKEN"]);
}

#[test]
fn a_reference_without_the_memory_for_its_model_reads_the_rest_again_for_each_pass() {
    let (hub, length, _dir) = published();
    let reference = |flags: &str| with_hub(&hub, &format!("reference --model owner/model {flags}"));
    let expected = answer(reference(""));
    assert!(hub.take_sent_bytes() < 3 * length, "once to hash it, and once to load it");

    let claim = format!(
        r#"{{"prompt":[5,6,7],"max_tokens":9,"seed":1,"temperature":1,"claimed":{}}}"#,
        expected["tokens"]
    );
    assert_eq!(Process::start(&mut reference("--memory 9MB")).fed(&claim).expect_exit(0)[0].json, expected);
    assert!(hub.take_sent_bytes() < 3 * length, "claimed tokens that are right take one pass");
    assert_eq!(answer(reference("--memory 9MB")), expected);
    assert!(hub.take_sent_bytes() > 5 * length);
}

#[test]
fn a_url_is_kept_from_other_users_since_it_may_hold_a_password() {
    use std::os::unix::fs::PermissionsExt;

    let (hub, _, dir) = published();
    let url = format!("{}/owner/model/resolve/main/tiny-Q4_K_M.gguf", hub.endpoint);
    let pin = dir.path().join("own/swarm.json");
    for _ in 0..2 {
        let args = format!("--model {url} --span 0 --data {}", dir.path().join("own").display());
        drop(Node::of(serve(&hub, &dir, "weights", &args)));
        assert_eq!(pin.metadata().unwrap().permissions().mode() & 0o077, 0);
        // As earlier releases left it.
        fs::set_permissions(&pin, PermissionsExt::from_mode(0o644)).unwrap();
    }
}
