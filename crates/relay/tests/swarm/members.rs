//! A founder invites people by name, and shuts one out while all others go on.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::StreamExt;
use nix::sys::signal::Signal;
use relay_model::{Model, ModelSpec, Sampling};
use relay_net::{Client, NodeOptions, Pass, Peer, PeerOptions, SwarmKey, fetch_model, peer_name};
use relay_protocol::{Holding, PeerEvent, Request, SessionEvent, Span};
use tokio::runtime::Runtime;

use crate::harness::{Machine, Node, PATIENCE, Port, Session};
use crate::tiny::Gguf;

const REMOVED: &[&str] = &["the founder has removed `eve`"];

/// The founder's machine.
struct Ada {
    machine: Machine,
    flags: String,
    _port: Port,
}

impl Ada {
    fn with(model: &str) -> Ada {
        let port = Port::reserve();
        Ada {
            machine: Machine::new(),
            flags: format!("{model} --data own --listen {}", port.socket),
            _port: port,
        }
    }

    fn found(&self) -> Node {
        self.machine.serve(&format!("--members {}", self.flags))
    }

    fn add<const N: usize>(&self, names: [&str; N]) -> [String; N] {
        let mut command = self.machine.run(&format!("members add {} --data own", names.join(" ")));
        let lines = command.expect_exit(0);
        std::array::from_fn(|index| lines[index].text("invitation").into())
    }

    fn remove(&self, args: &str) {
        self.machine.run(&format!("members remove {args} --data own")).expect_exit(0);
    }

    /// Her commands reach only the peers that her own peer has written down.
    fn until_remembers<'a>(&self, nodes: impl IntoIterator<Item = &'a Node>) {
        let (start, peers) = (Instant::now(), self.machine.path("own/peers"));
        for node in nodes {
            while !peers.join(&node.peer).exists() {
                assert!(start.elapsed() < PATIENCE);
                std::thread::sleep(Duration::from_millis(20));
            }
        }
    }

    /// Each name, and whether it is removed.
    fn list(&self) -> Vec<(String, bool)> {
        let mut command = self.machine.run("members list --data own");
        command
            .expect_exit(0)
            .iter()
            .map(|it| (it.text("member").into(), !it.json["removed_ms"].is_null()))
            .collect()
    }

    fn list_file(&self) -> PathBuf {
        let files = fs::read_dir(self.machine.path("own")).unwrap().map(|file| file.unwrap().path());
        let is_list =
            |file: &PathBuf| file.extension().is_none() && file.to_string_lossy().contains("/members-");
        files.filter(is_list).last().unwrap()
    }
}

/// Eve's own program, which does not stop when it is told of her removal. Each of its nodes has a fresh key.
struct Eve {
    runtime: Runtime,
    key: SwarmKey,
    model: Arc<Model>,
}

impl Eve {
    fn with(invitation: &str, model: &str) -> Eve {
        let bytes = data_encoding::BASE32_NOPAD.decode(invitation[6..].to_uppercase().as_bytes()).unwrap();
        let (_kind, pass): (u8, Pass) = postcard::from_bytes(&bytes).unwrap();
        let model = Arc::new(Model::open(&model.parse::<ModelSpec>().unwrap()).unwrap());
        Eve { runtime: Runtime::new().unwrap(), key: SwarmKey::for_member(pass), model }
    }

    fn options(&self, node: &Node) -> NodeOptions {
        NodeOptions {
            key: Some(self.key),
            ..NodeOptions::new(self.model.clone(), vec![node.address.parse().unwrap()])
        }
    }

    fn serve(&self, node: &Node, span: Span) -> Peer {
        self.runtime.block_on(async {
            let members = self.key.members().unwrap();
            members.assume_current();
            members.catch_up(&[], &[]).await;
            let mut peer =
                Peer::join(PeerOptions::new(self.options(node), Holding::Pinned(span))).await.unwrap();
            while peer.next_event().await.unwrap() != PeerEvent::Serving(span) {}
            peer
        })
    }

    fn is_served(&self, node: &Node) -> bool {
        self.gets_a_token(node, true)
    }

    fn is_refused(&self, node: &Node) -> bool {
        !self.gets_a_token(node, false)
    }

    fn gets_a_token(&self, node: &Node, waits_in_a_stall: bool) -> bool {
        self.runtime.block_on(async {
            let client = Client::start(self.options(node)).unwrap();
            let mut session = client.generate(Request::new(vec![1, 2, 3], 1, Sampling::new(7, 0.0)));
            loop {
                match session.next().await.unwrap() {
                    SessionEvent::Token { .. } => return true,
                    SessionEvent::Failed(_) => return false,
                    SessionEvent::Stalled(_) if !waits_in_a_stall => return false,
                    _ => {}
                }
            }
        })
    }

    /// Whether `node` answers on the protocol for weights.
    fn gets_weights(&self, node: &Node) -> bool {
        let (folder, info) = (tempfile::tempdir().unwrap(), self.model.info());
        let join = self.options(node).join;
        self.runtime
            .block_on(fetch_model(&join, Some(self.key), &info.name, info.manifest.unwrap(), folder.path()))
            .is_ok()
    }
}

fn serve(machine: &Machine, args: &str) -> Node {
    let mut node = machine.serve(&format!("--listen 127.0.0.1:0 {args}"));
    node.process.until_event("serving");
    node
}

fn until_listed(invitation: &str, peers: usize) {
    let (machine, start) = (Machine::new(), Instant::now());
    loop {
        let status = machine.run(&format!("status {invitation}")).expect_exit(0)[0].json.clone();
        if status["peers"].as_array().unwrap().iter().filter(|peer| peer["state"] == "serving").count()
            == peers
        {
            return;
        }
        assert!(start.elapsed() < PATIENCE, "the status stays {status}");
    }
}

fn through(node: &Node, invitation: &str) -> String {
    format!("{invitation},{}", node.socket())
}

#[test]
fn a_member_who_is_a_hop_is_shut_out_under_load_with_the_founder_s_peer_off_and_nobody_else_notices() {
    let (ada, machines) = (Ada::with("--model seeded:8 --span 0"), [(); 4].map(|()| Machine::new()));
    let founder = ada.found();
    let [bob, carol, dave, eve] = ada.add(["bob", "carol", "dave", "eve"]);
    let front = serve(&machines[0], &format!("{bob} --blocks 0..4 --step-ms 5"));
    let hostile = Eve::with(&eve, "seeded:8");
    let hop = hostile.serve(&founder, Span::new(4, 8));
    until_listed(&dave, 2);

    let start = |machine: &Machine, invitation, seed| {
        Session::start_by(
            |args| machine.relay(args),
            invitation,
            "seeded:8",
            &[1, 2, seed],
            seed.into(),
            1500,
        )
    };
    let mut sessions = [1, 2, 3, 4].map(|seed| start(&machines[2], &dave, seed));
    let mut hers = start(&machines[3], &eve, 5);
    sessions.iter_mut().chain([&mut hers]).for_each(|session| drop(session.take_tokens(5)));
    let mut her_peer = serve(&machines[3], &format!("{eve} --blocks 0..1 --step-ms 500"));
    let back = serve(&machines[1], &format!("{carol} --blocks 4..8 --step-ms 1"));
    until_listed(&dave, 4);
    ada.until_remembers([&front, &back]);
    drop(founder);
    ada.remove("eve");

    let eve_s = peer_name(hop.address().0.id);
    hers.process.expect_error(2, REMOVED);
    her_peer.process.expect_error(2, REMOVED);
    for session in &mut sessions {
        let first = session.process.lines.iter().find(|line| line.is("route")).unwrap();
        assert!(first.json.to_string().contains(&eve_s));
        session.until_through(&back);
    }
    let computed = || hostile.runtime.block_on(hop.monitor().report()).unwrap().tally.block_positions;
    assert!(hostile.is_refused(&front) && hostile.is_refused(&back));
    let before = computed();
    sessions.iter_mut().for_each(|session| drop(session.finish()));
    Machine::new().generate(&through(&back, &dave), "seeded:8", 20).finish();
    assert_eq!(computed(), before);
    Machine::new().run(&format!("status --join {}", through(&front, &eve))).expect_error(2, REMOVED);
}

#[test]
fn a_peer_with_an_old_disk_hears_of_the_removal_from_other_members() {
    let ada = Ada::with("--model tiny.gguf --span 0");
    let model = Gguf::tiny(2).write(&ada.machine.path(""), "tiny.gguf").display().to_string().leak();
    let founder = ada.found();
    let [bob, carol, dave, eve] = ada.add(["bob", "carol", "dave", "eve"]);
    let (hostile, machines) = (Eve::with(&eve, model), [(); 3].map(|()| Machine::new()));
    let others =
        [(0, &carol), (1, &dave)].map(|(at, who)| serve(&machines[at], &format!("{who} --blocks 0..1")));
    let hers = hostile.serve(&founder, Span::new(0, 1));
    let mut his = serve(&machines[2], &format!("{bob} --blocks 0..2 --data data"));
    until_listed(&bob, 4);
    assert!(hostile.is_served(&his) && hostile.gets_weights(&his));
    ada.until_remembers(&others);
    his.process.kill();
    ada.remove("eve");
    drop(founder);

    let ways_in = format!("{},{}", hers.address(), others[0].address);
    let his = serve(&machines[2], &format!("{bob} --blocks 0..2 --data data --join {ways_in}"));
    assert!(hostile.is_refused(&his) && !hostile.gets_weights(&his));
    machines[0].generate(&through(&his, &carol), model, 5).finish();
}

#[test]
fn a_peer_whom_only_the_removed_answers_waits_and_so_does_a_founder_who_has_lost_her_list() {
    let ada = Ada::with("--model tiny.gguf --span 2");
    let model = Gguf::tiny(2).write(&ada.machine.path(""), "tiny.gguf").display().to_string().leak();
    let founder = ada.found();
    let [bob, eve] = ada.add(["bob", "eve"]);
    let (hostile, machine) = (Eve::with(&eve, model), Machine::new());
    let flags = format!("{bob} --blocks 0..2 --data data");
    drop(serve(&machine, &flags));
    let hers = hostile.serve(&founder, Span::new(0, 1));
    assert!(hostile.is_served(&founder) && hostile.gets_weights(&founder));
    drop((founder, hers));
    ada.remove("eve");

    let waits = |mut node: Node| {
        node.process.until_event("catching_up");
        assert!(!hostile.gets_weights(&node) && hostile.is_refused(&node));
        node
    };
    let (list, whole) = (ada.list_file(), fs::read(ada.list_file()).unwrap());
    let copy = list.with_file_name(list.file_name().unwrap().to_string_lossy().replace("members", "removed"));
    fs::remove_dir_all(ada.machine.path("state/relay/members")).unwrap();
    fs::remove_file(copy).unwrap();
    fs::write(&list, &whole[..whole.len() / 2]).unwrap();
    drop(waits(ada.found()));
    // A list that is written anew is no better.
    ada.add(["carol"]);
    drop(waits(ada.found()));
    assert!(hostile.key.members().unwrap().check_own_pass().is_ok());

    let mut his = waits(machine.serve(&flags));
    fs::write(&list, whole).unwrap();
    let _founder = ada.found();
    his.process.until_event("serving");
    assert!(!hostile.gets_weights(&his) && hostile.is_refused(&his));
    machine.generate(&through(&his, &bob), model, 5).finish();
}

#[test]
fn a_founder_who_has_lost_her_list_lets_nobody_back_in_and_can_still_remove() {
    let (ada, machines) = (Ada::with("--model seeded:2 --span 0"), [(); 2].map(|()| Machine::new()));
    let founder = ada.found();
    let [bob, carol, dave, eve] = ada.add(["bob", "carol", "dave", "eve"]);
    let others = [(0, &bob), (1, &carol)].map(|(at, who)| serve(&machines[at], who));
    ada.until_remembers(&others);
    let [late] = ada.add(["late"]);
    ada.remove("eve");
    drop(founder);
    // An invitation names other peers than the founder's.
    Machine::new().generate(&late, "seeded:2", 5).finish();

    fs::remove_dir_all(ada.machine.path("state")).unwrap();
    for file in fs::read_dir(ada.machine.path("own")).unwrap().map(Result::unwrap) {
        if ["members-", "removed-"].iter().any(|name| file.file_name().to_string_lossy().starts_with(name)) {
            fs::remove_file(file.path()).unwrap();
        }
    }
    let _founder = ada.found();
    Machine::new().run(&format!("status {eve}")).expect_error(2, REMOVED);
    assert_eq!(ada.list(), [("eve".into(), true)]);
    ada.machine.run("members remove dave --data own").expect_error(2, &["--unlisted"]);
    ada.remove("dave --unlisted");
    Machine::new().run(&format!("status {dave}")).expect_error(2, &["has removed `dave`"]);

    let [again] = ada.add(["Eve"]);
    Machine::new().generate(&again, "seeded:2", 5).finish();
    Machine::new().run(&format!("status {eve}")).expect_error(2, REMOVED);
    assert_eq!(ada.list(), [("dave".into(), true), ("eve".into(), false)]);
}

#[test]
fn a_restored_list_does_not_show_as_removed_one_who_may_have_been_added_again() {
    let ada = Ada::with("--model seeded:2");
    let _founder = ada.found();
    ada.add(["bob"]);
    let backup = fs::read(ada.list_file()).unwrap();
    ada.remove("bob");
    let [again] = ada.add(["bob"]);
    fs::write(ada.list_file(), backup).unwrap();
    for _ in 0..2 {
        assert_eq!(ada.list(), [("bob".into(), false)]);
    }
    Machine::new().run(&format!("status {again}")).expect_exit(0);
    ada.remove("bob");
    assert_eq!(ada.list(), [("bob".into(), true)]);
    Machine::new().run(&format!("status {again}")).expect_error(2, &["has removed `bob`"]);
}

#[test]
fn a_founder_who_has_long_been_alone_gives_weights_to_the_first_who_asks() {
    let ada = Ada::with("--model tiny.gguf --span 2");
    let model = Gguf::tiny(2).write(&ada.machine.path(""), "tiny.gguf").display().to_string().leak();
    let founder = ada.found();
    let [bob, carol] = ada.add(["bob", "carol"]);
    let machine = Machine::new();
    let frozen = serve(&machine, &format!("{bob} --blocks 0..1"));
    frozen.process.signal(Signal::SIGSTOP);
    // She has then heard from nobody for over 30 s, and must wait for Bob's peer when she asks again.
    std::thread::sleep(Duration::from_secs(34));
    assert!(Eve::with(&carol, model).gets_weights(&founder));
}

#[test]
fn a_swarm_with_one_key_gets_members_as_its_errors_say_and_the_old_invitation_ends() {
    let ada = Ada::with("--model seeded:2");
    let (_, old) = ada.machine.invite(&ada.flags);
    ada.machine.run("members add bob --data own").expect_error(2, &["relay serve --members"]);
    ada.machine.run(&format!("serve --members {}", ada.flags)).expect_error(2, &["delete own/swarm.key"]);
    fs::remove_file(ada.machine.path("own/swarm.key")).unwrap();
    drop(ada.found());
    // The key says which kind of swarm it is.
    let mut founder = ada.machine.serve("--invite --data own");
    founder.process.until_event("serving");
    assert!(!founder.process.lines.iter().any(|line| line.is("invitation")));

    let ([bob], machine) = (ada.add(["bob"]), Machine::new());
    machine.generate(&bob, "seeded:2", 5).finish();
    machine.run(&format!("status {old}")).expect_error(1, &["no node answers"]);
    ada.machine.run(&format!("status {old}")).expect_error(2, &["nobody would be shut out"]);
    machine.run(&format!("status {}", &bob[..200])).expect_error(2, &["cut off"]);
    machine.run(&format!("serve --members {bob}")).expect_error(2, &["founds a swarm"]);
    for (args, words) in
        [("add carol bob", "a member already"), ("add founder", "is not `founder`"), ("add a/b", "letters")]
    {
        ada.machine.run(&format!("members {args} --data own")).expect_error(2, &[words]);
    }
    assert_eq!(ada.list(), [("bob".into(), false)]);
}

#[test]
fn a_founder_is_told_when_her_invitations_lead_only_to_loopback() {
    let ada = Ada::with("--model seeded:2");
    let _founder = ada.found();
    let mut command = ada.machine.run("members add bob --data own");
    command.expect_exit(0);
    assert!(command.stderr().contains("work on this machine alone"));
}

#[test]
fn peers_count_what_they_do_for_each_member_and_keep_it_over_a_restart() {
    let ada = Ada::with("--model tiny.gguf --span 0");
    let model = Gguf::tiny(3).write(&ada.machine.path(""), "tiny.gguf").display().to_string().leak();
    let _founder = ada.found();
    let ([bob, carol, dave], machines) =
        (ada.add(["bob", "carol", "dave"]), [(); 3].map(|()| Machine::new()));
    // A peer's name is its own word, and earns nobody credit.
    let his = format!("{bob} --blocks 0..2 --data data --name carol");
    let (mut front, _back) =
        (serve(&machines[0], &his), serve(&machines[1], &format!("{carol} --blocks 2..3")));
    until_listed(&dave, 2);
    // Three positions of the prompt, and all tokens but the last, pass each block.
    machines[2].generate(&format!("{dave} --draft none"), model, 5).finish();
    machines[1].generate(&format!("{carol} --draft none"), model, 2).finish();

    // By name: blocks computed and used, bytes shared and fetched. The days are added up, since midnight may pass.
    let users = |peers: u64| {
        let start = Instant::now();
        loop {
            let said = machines[2].run(&format!("status --users {dave}")).expect_exit(0)[0].json.clone();
            let mut sums = BTreeMap::<String, [u64; 4]>::new();
            for line in said["users"].as_array().unwrap() {
                let sum = sums.entry(line["member"].as_str().unwrap().into()).or_default();
                for (at, unit) in ["block_positions", "given_bytes"].into_iter().enumerate() {
                    sum[2 * at] += line["given"][unit].as_u64().unwrap();
                    sum[2 * at + 1] += line["used"][unit].as_u64().unwrap();
                }
            }
            if said["answered"] == peers {
                return sums;
            }
            assert!(start.elapsed() < PATIENCE, "{said}");
        }
    };
    let before = users(3);
    let blocks = ["bob", "carol", "dave"].map(|name| [before[name][0], before[name][1]]);
    assert_eq!(blocks, [[2 * (7 + 4), 0], [7 + 4, 3 * 4], [0, 3 * 7]]);
    assert!(before["founder"][2] > 0 && before["bob"][3] > 0 && before["dave"][3] > 0);

    front.process.signal(Signal::SIGTERM);
    front.process.expect_exit(0);
    let mut front = serve(&machines[0], &his);
    assert_eq!(users(3)["bob"][..3], before["bob"][..3]);

    front.process.kill();
    let files = fs::read_dir(machines[0].path("data")).unwrap().map(|file| file.unwrap().path());
    let folder = files.filter(|file| file.to_string_lossy().contains("/use-")).last().unwrap();
    for day in fs::read_dir(folder).unwrap().map(|file| file.unwrap().path()) {
        fs::write(&day, fs::read_to_string(&day).unwrap().replace("positions\":", "positions\":9")).unwrap();
    }
    let front = serve(&machines[0], &his);
    assert!(front.process.stderr().contains("is damaged") && users(3)["bob"][0] == 0);
    Machine::new().run(&format!("status --users --join {}", front.address)).expect_error(2, &["--members"]);
}
