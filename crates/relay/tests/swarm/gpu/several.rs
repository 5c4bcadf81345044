//! One peer on all of a machine's GPUs, and in its memory too.

use super::*;

/// The bytes of a GPU that has room for `blocks` with a full cache, and for no more.
fn room_for(machine: &Machine, blocks: u16) -> u64 {
    let (offer, _) = machine.offer(&format!("--cache-positions 65536 --span {blocks}"), 1 << 30);
    offer["memory_bytes"].as_u64().unwrap() / 9 * 10 + (1 << 20)
}

fn serve(machine: &Machine, swarm: &Swarm, gpus: &[u64], flags: &str) -> Node {
    let mut command =
        machine.relay(&format!("serve --join {} {SLOW} --cache-positions 65536 {flags}", swarm.join));
    let gpus = Vec::from_iter(gpus.iter().map(u64::to_string)).join(",");
    let mut node = Node::of(Process::start(command.env("EMULATOR_MEMORY", gpus)));
    node.process.until_event("serving");
    swarm.until_listed(&node);
    node
}

#[test]
fn a_span_too_long_for_either_gpu_lies_across_both_and_fails_over_when_one_is_lost() {
    let machine = Machine::with(&models::llama());
    let mut swarm = Swarm::of(machine.model, SLOW);
    let mut peer = serve(&machine, &swarm, &[room_for(&machine, 1), room_for(&machine, 2)], "");
    assert_eq!(devices(&swarm.join), ["2 × Emulated GPU"]);

    let [mut first, mut second] = [70, 3].map(|prompt| swarm.generate(prompt, 150));
    first.take_tokens(10);
    second.take_tokens(10);
    ["block=0 gpu=0", "block=1 gpu=0", "block=2 gpu=1"].iter().for_each(|it| expect_said(&peer.process, it));
    machine.suffer("lost on 0");
    peer.process.expect_error(1, &["Emulated GPU failed"]);
    let _cpu = swarm.serve("--blocks 0..3");
    first.finish();
    second.finish();
}

#[test]
fn a_gpu_that_is_faulty_or_not_named_is_left_out() {
    let machine = Machine::with(&models::llama());
    let (swarm, gpus) = (Swarm::of(machine.model, SLOW), [room_for(&machine, 1), room_for(&machine, 2)]);
    let span_of = |peer: &mut Node| {
        peer.process.said().iter().find(|line| line.is("offer")).unwrap().json["span"].clone()
    };
    assert_eq!(span_of(&mut serve(&machine, &swarm, &gpus, "--device cuda:1")), 2);
    machine.suffer("inexact on 1");
    let mut peer = serve(&machine, &swarm, &gpus, "");
    assert_eq!(span_of(&mut peer), 1);
    expect_said(&peer.process, "leaving out cuda:1: Emulated GPU's arithmetic is wrong");
}

#[test]
fn experts_stay_in_memory_where_the_card_has_room_only_for_the_rest() {
    let [.., (_, mixture), _, _] = models::every_family();
    let machine = Machine::with(&mixture);
    let flags = "--cache-positions 1024";
    let whole = machine.offer(&format!("{flags} --span 3"), 1 << 30).0["memory_bytes"].as_u64().unwrap();
    let memory = format!("{}+1GB", whole - 1);
    let args = format!("plan {} {memory} {flags} --device cpu", machine.model);
    let planned = Process::start(&mut relay(&args)).until_event("plan").json["machines"][0].clone();
    assert_eq!(["span", "on_card", "split"].map(|it| planned[it].clone()), [3, 2, 1]);

    let mut swarm = Swarm::of(machine.model, SLOW);
    let mut peer = machine.serve(&swarm, &format!("{flags} --memory {memory}"));
    expect_said(&peer.process, "the experts of 1 of them stay in this machine's memory");
    let mut session = swarm.generate(70, 100);
    session.take_tokens(10);
    expect_said(&peer.process, "is_split=true");
    // All three blocks attend on the card.
    expect_said(&peer.process, "rows=1 kv_pages=6");
    peer.process.kill();
    let _cpu = swarm.serve("--blocks 0..3");
    session.finish();
}

#[test]
fn a_span_lies_partly_on_a_card_and_partly_in_memory_as_a_plan_says() {
    let machine = Machine::with(&models::llama());
    let card = room_for(&machine, 1);
    for flags in [format!("--memory {card}+1GB"), "--blocks 0..3".into()] {
        let mut swarm = Swarm::of(machine.model, SLOW);
        let mut peer = serve(&machine, &swarm, &[card], &flags);
        expect_said(&peer.process, "the CPU computes 2 of them");
        let mut session = swarm.generate(70, 100);
        session.take_tokens(10);
        expect_said(&peer.process, "span blocks=1 sessions=1");
        peer.process.kill();
        let _cpu = swarm.serve("--blocks 0..3");
        session.finish();
    }

    let args = format!("plan {} 2x{card}+1GB 1MB+1GB --cache-positions 65536 --device cpu", machine.model);
    let plan = Process::start(&mut relay(&args)).until_event("plan").json;
    let divisions =
        plan["machines"].as_array().unwrap().iter().map(|it| [it["span"].clone(), it["on_card"].clone()]);
    assert_eq!(Vec::from_iter(divisions), [[3, 1], [3, 1], [3, 0]]);
    Process::start(&mut relay(&format!("plan {} 0x1GB", machine.model))).expect_error(2, &["20x10GB"]);
}
