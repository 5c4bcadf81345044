//! `--device vulkan`, on lavapipe: Mesa's driver that computes on the CPU.

use std::io::Write;
use std::process::Stdio;

use super::*;

#[test]
fn a_vulkan_peer_and_a_cpu_peer_replace_each_other_in_mid_answer() {
    let machine = Machine::with(&models::llama_in_one_format());
    let mut swarm = Swarm::of(machine.model, SLOW);
    let mut peer = machine.serve(&swarm, "--blocks 0..1 --device vulkan");
    assert!(devices(&swarm.join)[0].as_str().unwrap().starts_with("llvmpipe"));
    let _rest = swarm.serve("--blocks 1..3");

    let mut session = swarm.generate(20, 150);
    for device in ["cpu", "vulkan:0"] {
        session.take_tokens(20);
        peer.process.kill();
        peer = machine.serve(&swarm, &format!("--blocks 0..1 --device {device}"));
        session.until_through(&peer);
    }
    session.finish();
    expect_said(&peer.process, "span blocks=1 sessions=1 rows=1 kv_pages=3");
}

#[test]
fn vulkan_is_never_automatic_and_refuses_a_driver_that_only_imitates_a_gpu() {
    let machine = Machine::with(&models::llama());
    machine.suffer("absent");
    assert_eq!(machine.offer("", 1 << 30).0["device"], "CPU");

    let refusal = |flags: &str, drivers: &str, words: &[&str]| {
        let mut command = machine.relay(&format!("serve {flags}"));
        // This machine may have a real GPU too.
        command.env_remove(SOFTWARE_VULKAN).env("VK_LOADER_DRIVERS_SELECT", drivers);
        Process::start(&mut command).expect_error(1, words);
    };
    refusal("--device vulkan", "lvp*", &["llvmpipe", "imitates a GPU on the CPU", "--device cpu"]);
    refusal("--device vulkan", "none", &["there is no Vulkan driver"]);
    Process::start(&mut machine.relay("serve --device vulkan:1"))
        .expect_error(1, &["no such GPU", "vulkan:0 is llvmpipe"]);
}

#[test]
fn a_reference_run_ends_with_its_own_exit_code_even_while_sessions_are_on_the_gpu() {
    let machine = Machine::with(&models::llama_in_one_format());
    // A driver's exit handler crashes only in a race, and only some drivers' do. This one always does.
    let (source, library) = (machine.dir.path().join("crash.c"), machine.dir.path().join("crash.so"));
    fs::write(&source, "__attribute__((destructor)) static void crash(void) { __builtin_trap(); }").unwrap();
    assert!(
        Command::new("cc")
            .args(["-shared", "-fPIC", "-o"])
            .args([&library, &source])
            .status()
            .unwrap()
            .success()
    );
    let mut command = machine.relay("reference --device vulkan --threads 2");
    command.env("LD_PRELOAD", library);
    assert_eq!(Process::start(&mut command).fed(ONE_TOKEN).expect_exit(0).len(), 1);

    let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
    // So the first answer cannot be written, while the others are being computed.
    drop(child.stdout.take());
    let long = r#"{"prompt":[1],"max_tokens":100}"#;
    writeln!(child.stdin.take().unwrap(), "{ONE_TOKEN}\n{long}\n{long}").unwrap();
    assert_eq!(child.wait().unwrap().code(), Some(1));
}
