//! Peers and clients on a GPU. The emulator stands in for NVIDIA's driver, and runs the PTX that the binary embeds.

mod models;
mod several;
mod vulkan;

use std::process::Command;
use std::{fs, thread};

use relay_model::NotFinite;
use serde_json::Value;
use tempfile::{TempDir, tempdir};

use crate::harness::{Node, Process, Swarm, relay, status};
use crate::tiny::{Gguf, Q4_K, number};

const GPU: &str = "Emulated GPU";
/// So that a fault lands in the middle of an answer.
const SLOW: &str = "--step-ms 10";
const SOFTWARE_VULKAN: &str = "RELAY_TEST_SOFTWARE_VULKAN";
const ONE_TOKEN: &str = r#"{"prompt":[1],"max_tokens":1}"#;

/// A machine with a GPU, and a model on its disk.
struct Machine {
    dir: TempDir,
    model: &'static str,
}

impl Machine {
    fn with(gguf: &Gguf) -> Machine {
        let dir = tempdir().unwrap();
        std::os::unix::fs::symlink(relay_emulator::library(), dir.path().join("libcuda.so.1")).unwrap();
        Machine { model: gguf.write(dir.path(), "model.gguf").display().to_string().leak(), dir }
    }

    fn suffer(&self, fault: &str) {
        fs::write(self.dir.path().join("fault"), fault).unwrap();
    }

    fn relay(&self, args: &str) -> Command {
        let mut command = relay(&format!("{args} --model {} --log relay_gpu=debug,relay=warn", self.model));
        command
            .env("NO_COLOR", "1")
            .env(SOFTWARE_VULKAN, "1")
            .env("LD_LIBRARY_PATH", self.dir.path())
            .env("EMULATOR_FAULT", self.dir.path().join("fault"));
        command
    }

    fn serve(&self, swarm: &Swarm, args: &str) -> Node {
        let mut node =
            Node::of(Process::start(&mut self.relay(&format!("serve --join {} {SLOW} {args}", swarm.join))));
        node.process.until_event("serving");
        swarm.until_listed(&node);
        node
    }

    fn reference(&self, flags: &str, question: &str) -> Process {
        Process::start(&mut self.relay(&format!("reference {flags}"))).fed(question)
    }

    /// What a peer that founds a swarm offers, with so many bytes on its GPU.
    fn offer(&self, flags: &str, gpu_bytes: u64) -> (Value, String) {
        let mut peer = Process::start(
            self.relay(&format!("serve {flags}")).env("EMULATOR_MEMORY", gpu_bytes.to_string()),
        );
        (peer.until_event("offer").json, peer.stderr())
    }
}

/// As `relay status` lists them.
fn devices(join: &str) -> Vec<Value> {
    status(join)["peers"].as_array().unwrap().iter().map(|peer| peer["device"].clone()).collect()
}

#[track_caller]
fn expect_said(process: &Process, words: &str) {
    assert!(process.stderr().contains(words), "it never said `{words}`");
}

#[test]
fn gpus_and_cpus_replace_each_other_in_every_family_and_format() {
    // An emulated GPU keeps a core busy, and other tests need theirs. A failure names its family as its thread.
    let at_once = thread::available_parallelism().unwrap().get().div_ceil(4);
    for families in models::every_family().chunks(at_once) {
        thread::scope(|scope| {
            for (name, gguf) in families {
                thread::Builder::new()
                    .name((*name).into())
                    .spawn_scoped(scope, || swap_devices(gguf))
                    .unwrap();
            }
        });
    }
}

fn swap_devices(gguf: &Gguf) {
    let machine = Machine::with(gguf);
    let mut swarm = Swarm::of(machine.model, SLOW);
    let mut chain =
        [machine.serve(&swarm, "--blocks 0..2"), machine.serve(&swarm, "--blocks 2..3 --device cpu")];
    assert_eq!(devices(&swarm.join), [GPU, "CPU"]);

    let mut session = swarm.generate(20, 150);
    let successors =
        [(0, "--blocks 0..2 --device cpu"), (1, "--blocks 2..3 --device cuda:0")].map(|(hop, args)| {
            session.take_tokens(20);
            chain[hop].process.kill();
            let successor = machine.serve(&swarm, args);
            session.until_through(&successor);
            successor
        });
    session.finish();
    expect_said(&chain[0].process, "span blocks=2 sessions=1 rows=1 kv_pages=2");
    expect_said(&successors[1].process, "span blocks=1 sessions=1 rows=1 kv_pages=3");
}

#[test]
fn a_gpu_that_is_lost_or_full_costs_a_failover_and_its_peer_says_why() {
    let machine = Machine::with(&models::llama());
    let mut swarm = Swarm::of(machine.model, SLOW);
    for (fault, reason) in [
        ("lost", "Emulated GPU failed: unspecified launch failure"),
        ("full", "Emulated GPU is out of memory"),
    ] {
        machine.suffer("");
        let mut gpu = machine.serve(&swarm, "--blocks 0..3");
        let mut session = swarm.generate(3, 150);
        session.take_tokens(10);
        // A full one fails at the next page of the KV cache.
        machine.suffer(fault);
        gpu.process.expect_error(1, &[reason]);
        let cpu = swarm.serve("--blocks 0..3");
        session.until_through(&cpu);
        session.finish();
    }
}

#[test]
fn a_gpu_that_differs_in_one_bit_never_serves() {
    let machine = Machine::with(&models::llama());
    machine.suffer("inexact");
    let complaint = "Emulated GPU's arithmetic is wrong, so it must not serve: 1 of";
    Process::start(&mut machine.relay("serve --device cuda")).expect_error(1, &[complaint]);
    let (offer, said) = machine.offer("--quiet", 1 << 30);
    assert!(offer["device"] == "CPU" && said.contains(complaint), "{offer} {said}");
}

#[test]
fn a_gpu_that_flushes_subnormals_never_serves() {
    let [in_integers, in_floats] = [&models::llama(), &models::llama_in_floats()].map(Machine::with);
    // Only attention in floats makes any half floats.
    for (machine, fault) in
        [(&in_integers, "flushes floats"), (&in_floats, "flushes floats"), (&in_floats, "flushes halves")]
    {
        machine.suffer(fault);
        machine.reference("--device cuda", ONE_TOKEN).expect_error(1, &["arithmetic is wrong"]);
    }
}

#[test]
fn a_gpu_that_sums_only_wide_rows_wrongly_never_serves_a_wide_model() {
    let mut gguf = models::llama();
    let inner = 34 * 256;
    gguf.metadata.insert("llama.feed_forward_length", number(inner as u32));
    for block in 0..3 {
        gguf.add(&format!("blk.{block}.ffn_gate"), Q4_K, &[256, inner]);
        gguf.add(&format!("blk.{block}.ffn_up"), Q4_K, &[256, inner]);
        gguf.add(&format!("blk.{block}.ffn_down"), Q4_K, &[inner, 256]);
    }
    let [narrow, wide] = [&models::llama(), &gguf].map(Machine::with);
    wide.reference("--device cuda", ONE_TOKEN).expect_exit(0);
    [&narrow, &wide].iter().for_each(|machine| machine.suffer("cuts loops"));
    narrow.reference("--device cuda", ONE_TOKEN).expect_exit(0);
    wide.reference("--device cuda", ONE_TOKEN).expect_error(1, &["arithmetic is wrong", "rows of 8704"]);
}

#[test]
fn a_gpu_that_attends_wrongly_only_to_long_contexts_never_serves() {
    for machine in [&models::llama(), &models::llama_in_floats()].map(Machine::with) {
        machine.reference("--device cuda", ONE_TOKEN).expect_exit(0);
        machine.suffer("cuts attention");
        machine
            .reference("--device cuda", ONE_TOKEN)
            .expect_error(1, &["arithmetic is wrong", "a long context"]);
    }
}

#[test]
fn without_a_gpu_auto_says_why_and_cuda_refuses() {
    let machine = Machine::with(&models::llama());
    Process::start(&mut machine.relay("serve --device cuda:1"))
        .expect_error(1, &["cuda:1", "invalid device ordinal"]);
    Process::start(&mut machine.relay("serve --device metal"))
        .expect_error(2, &["auto, cpu, cuda or cuda:N"]);
    machine.suffer("absent");
    Process::start(&mut machine.relay("serve --device cuda")).expect_error(1, &["no CUDA-capable device"]);
    let (offer, said) = machine.offer("", 1 << 30);
    assert!(
        offer["device"] == "CPU"
            && said.contains("computing on the CPU: cuda:0 failed: no CUDA-capable device"),
        "{said}"
    );
}

#[test]
fn the_span_follows_the_memory_of_the_gpu() {
    let machine = Machine::with(&models::llama());
    let offer = |flags: &str, gpu_bytes| {
        let (offer, _) = machine.offer(&format!("--cache-positions 65536 {flags}"), gpu_bytes);
        (
            offer["device"].as_str().unwrap().to_owned(),
            offer["span"].as_u64().unwrap(),
            offer["memory_bytes"].as_u64().unwrap(),
        )
    };
    let (device, span, bytes) = offer("", 1 << 30);
    assert_eq!((&device[..], span), (GPU, 3));
    let (device, span, _) = offer("", bytes);
    assert_eq!((&device[..], span), (GPU, 2));
    assert_eq!(offer(&format!("--memory {}", bytes - 1), 1 << 30).1, 2);
    assert_eq!(offer("--span 3", 1 << 20).0, "CPU");
}

#[test]
fn a_gpu_that_shares_the_machine_s_memory_is_not_held_to_what_it_calls_free() {
    let machine = Machine::with(&models::llama());
    machine.suffer("integrated");
    let offer = |memory: u64| machine.offer(&format!("--cache-positions 65536 --memory {memory}"), 1 << 30).0;
    let whole = offer(1 << 30);
    assert!(whole["device"] == GPU && whole["span"] == 3, "{whole}");
    assert_eq!(offer(whole["memory_bytes"].as_u64().unwrap() - 1)["span"], 2);
    let mut reference = machine.reference("--device cuda", ONE_TOKEN);
    reference.expect_exit(0);
    expect_said(&reference, "span blocks=3");
}

#[test]
fn the_peers_of_relay_up_share_a_gpu_only_if_all_fit() {
    let machine = Machine::with(&models::llama());
    for (gpu_bytes, device) in [(4_u64 << 30, GPU), (1 << 30, "CPU")] {
        let mut command = machine.relay("up --peers 2 --span 2 --http 127.0.0.1:0");
        let mut up = Process::start(command.env("EMULATOR_MEMORY", gpu_bytes.to_string()));
        let address = up.until_event("listening").text("address").to_owned();
        up.until_event("ready");
        assert_eq!(devices(&address), [device; 2]);
    }
}

#[test]
fn blocks_that_no_kernel_computes_are_named_and_stay_on_the_cpu() {
    let model =
        concat!(env!("CARGO_MANIFEST_DIR"), "/../model/tests/fixtures/families/minimax-m3/model.gguf");
    let machine = Machine { model, ..Machine::with(&models::llama()) };
    let mut swarm = Swarm::of(machine.model, "");
    let peer = machine.serve(&swarm, "--blocks 0..3");
    swarm.generate(2, 5).finish();
    expect_said(
        &peer.process,
        "the CPU computes what no GPU kernel does: an indexer over pools in 2 of 3 blocks",
    );
    expect_said(&peer.process, "span blocks=1 sessions=1 rows=2");
    assert!(!peer.process.stderr().contains("placed block=1"));
}

#[test]
fn a_client_computes_the_head_on_its_gpu_and_outlives_it() {
    let machine = Machine::with(&models::llama());
    let swarm = Swarm::of(machine.model, SLOW);
    let _peer = swarm.pinned(&["0..3"]);
    let mut client = Process::start(
        &mut machine.relay(&format!("generate --join {} --ids 1,2 --max-tokens 150", swarm.join)),
    );
    client.until_event("token");
    machine.suffer("lost");
    let known = machine.reference("--device cpu", r#"{"prompt":[1,2],"max_tokens":150}"#).expect_exit(0)[0]
        .json
        .clone();
    let lines = client.expect_exit(0);
    assert_eq!(
        Value::from_iter(lines.iter().filter(|line| line.is("token")).map(|line| line.json["id"].clone())),
        known["tokens"]
    );
    expect_said(&client, "head rows=1");
    expect_said(&client, "the head runs on the CPU from now on: Emulated GPU failed");
}

#[test]
fn the_reference_is_the_same_on_either_down_to_its_logits_and_its_errors() {
    let (mut gguf, mut tied) = (models::llama(), models::llama());
    // Token 7's embedding gets a NaN for a scale. In the other model, the head is the embedding.
    gguf.tensors.get_mut("token_embd.weight").unwrap().bytes[7 * (256 / 32 * 34) + 1] = 0x7f;
    tied.tensors.remove("output.weight");
    let question = r#"{"prompt":[1,2,3],"max_tokens":4,"logits":true,"logprobs":true,"echo":true,"hidden_states":[0,1]}"#;
    for machine in [&gguf, &tied].map(Machine::with) {
        let [mut cpu, mut gpu] =
            ["--device cpu", "--device cuda"].map(|flags| machine.reference(flags, question));
        assert_eq!(cpu.expect_exit(0)[0].json, gpu.expect_exit(0)[0].json);
        expect_said(&gpu, "span blocks=3");
    }
    let spoilt = r#"{"prompt":[1,7,2,3],"max_tokens":1}"#;
    let machine = Machine::with(&gguf);
    machine.reference("--device cuda", spoilt).expect_error(1, &[&NotFinite.to_string()]);
}

#[test]
fn the_reference_says_why_when_its_gpu_is_lost_or_full() {
    let machine = Machine::with(&models::llama());
    for (fault, reason) in [("lost", "Emulated GPU failed"), ("full", "Emulated GPU is out of memory")] {
        machine.suffer("");
        let mut reference = Process::start(&mut machine.relay("reference --device cuda"));
        reference.say(r#"{"prompt":[1],"max_tokens":1}"#);
        reference.next_line().unwrap();
        machine.suffer(fault);
        // It needs more pages of KV cache than the first.
        let long = serde_json::json!({"prompt": vec![1; 300], "max_tokens": 1});
        reference.fed(&long.to_string()).expect_error(1, &[reason]);
    }
}
