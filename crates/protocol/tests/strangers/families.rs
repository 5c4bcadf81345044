//! Families whose caches are more than keys and values, through drafts, the loss of a hop and a follow-up. On real clocks a client
//! that is short of CPU sends no drafts, so only here is a session sure to have some.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use relay_model::{Intervention, Interventions, Model, ModelSpec, Positions, Reference, Sampling};
use relay_protocol::*;

use crate::bench::*;
use crate::swarm::*;

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../model/tests/fixtures/families");
const ANSWER_TOKENS: u32 = 60;
/// The hop is lost after so many tokens.
const LOST_AT: usize = 20;

/// What became of a session.
#[derive(Default)]
struct Turn {
    text: Vec<u32>,
    cached: u32,
    routes: u32,
    /// Before the loss and after it.
    drafts: [Drafts; 2],
}

#[derive(Default, Debug)]
struct Drafts {
    right: u32,
    wrong: u32,
}

/// Three holders of each block.
fn swarm_of(model: &Arc<Model>) -> Swarm {
    swarm_with(model, &Vec::from_iter((0..model.info().blocks).map(|block| Span::new(block, block + 1))))
}

/// Three holders of each span.
fn swarm_with(model: &Arc<Model>, spans: &[Span]) -> Swarm {
    let of_model =
        |config| NodeConfig { model: model.info().clone(), head_blocks: model.head_blocks(), ..config };
    let peers = Vec::from_iter((0..3 * spans.len() as u16).map(|nth| {
        let config = peer_config(node(10 + nth), spans[usize::from(nth / 3)]);
        Bench::computing(PeerConfig { node: of_model(config.node.clone()), ..config }, model.clone())
    }));
    let config = of_model(node_config(CLIENT, vec![contact(peers[0].id())]));
    let mut swarm = Swarm::computing(config, model.clone(), peers);
    swarm.latency = Duration::from_millis(10);
    swarm.dht = Some(swarm.peers.iter().map(|bench| bench.peer.advert().clone()).collect());
    swarm.gossip(swarm.dht.clone().unwrap());
    swarm
}

/// Holds a session to the single-machine run. Every fourth guess of its drafter is wrong.
fn say(swarm: &mut Swarm, model: &Arc<Model>, prompt: Vec<u32>, verify: Verify, loses_a_hop: bool) -> Turn {
    let sampling = Sampling { logit_bias: [(1, -100.0)].into(), ..Sampling::new(5, 0.8) };
    let right = Reference::new(model.clone()).unwrap().run(&prompt, &sampling, ANSWER_TOKENS);
    let truth = [&prompt[..], &right.tokens].concat();
    let request = Request { is_drafted: true, ..Request::new(prompt.clone(), ANSWER_TOKENS, sampling) };
    swarm.client.ask(swarm.now, request.verifying(verify));
    // A recurrent block if there is one, and else the middle one.
    let hop = usize::from(model.info().recurrence.is_none());
    let (mut turn, mut victim) = (Turn { text: prompt.clone(), ..Turn::default() }, None);
    loop {
        while let Some(order) = swarm.client.poll_draft_order() {
            let position = order.from as usize + order.tokens.len();
            let guess =
                |token| Draft { token: token ^ u32::from(position.is_multiple_of(4)), confidence: 0.75 };
            swarm.client.on_draft(swarm.now, order.session, truth.get(position).map(guess));
        }
        let delivered = turn.text.len() - prompt.len();
        if loses_a_hop && delivered == LOST_AT && turn.routes == 1 {
            swarm.peers.retain(|bench| Some(bench.id()) != victim);
        }
        match swarm.next() {
            Seen::Message(envelope) => swarm.deliver(envelope),
            Seen::Event(SessionEvent::Route(chain)) => {
                (turn.routes, victim) = (turn.routes + 1, Some(chain[hop].0))
            }
            Seen::Event(SessionEvent::Cached { positions }) => turn.cached = positions,
            Seen::Event(SessionEvent::Trip { tokens, rows }) => {
                let drafts = &mut turn.drafts[usize::from(turn.routes > 1)];
                (drafts.right, drafts.wrong) = (drafts.right + tokens - 1, drafts.wrong + rows - tokens);
            }
            Seen::Event(SessionEvent::Token { id, .. }) => turn.text.push(id),
            Seen::Event(SessionEvent::Done(digest)) => {
                assert_eq!((&turn.text, digest), (&truth, right.digest));
                return turn;
            }
            Seen::Event(SessionEvent::Failed(error)) => panic!("{error}"),
            Seen::Event(_) | Seen::Nothing => {}
        }
    }
}

fn open(folder: &Path) -> Arc<Model> {
    Arc::new(Model::open(&ModelSpec::Path(folder.into())).unwrap())
}

/// A conversation's first turn, which loses a hop among drafts.
fn begin(swarm: &mut Swarm, model: &Arc<Model>, prompt_tokens: u32, verify: Verify) -> Vec<u32> {
    let prompt = Vec::from_iter((0..prompt_tokens).map(|at| 2 + (at * at + at / 7) % 46));
    let turn = say(swarm, model, prompt, verify, true);
    assert!(turn.drafts.iter().all(|it| it.right > 0 && it.wrong > 0), "{:?}", turn.drafts);
    turn.text
}

#[test]
fn a_session_with_drafts_outlives_the_loss_of_a_hop_and_is_followed_up() {
    let with_longer_rows = ["qwen4", "qwen4-moe", "deepseek-v4", "deepseek-v4-fp4", "glm-5.2"];
    for name in ["gemma4", "gemma4-moe", "muse-glimmer", "minimax-m3", "minimax-m3-text", "qwen3.5"]
        .iter()
        .chain(&with_longer_rows)
    {
        let model = open(&Path::new(FIXTURES).join(name).join("folder"));
        for verify in [Verify::Off, Verify::Always] {
            println!("{name}, {verify:?}");
            let swarm = &mut swarm_of(&model);
            // It is longer than any window and any indexer's limit, and its answer passes a recurrent state's fold.
            let text = begin(swarm, &model, 230, verify);
            let cached = say(swarm, &model, [&text[..], &[2, 3, 4]].concat(), verify, false).cached;
            assert!(cached > 230, "{cached}");
        }
    }
}

/// Three holders have blocks 0..4, so one replica records boundaries of three sizes.
#[test]
fn a_session_is_given_each_boundary_s_own_rows_where_they_differ_in_size() {
    let model = Arc::new(Model::open(&ModelSpec::Ragged(6)).unwrap());
    let change =
        |block| Intervention { block, positions: Positions::From(3), replaces: false, vector: vec![0.25; 4] };
    let interventions = Interventions::from(vec![change(0), change(2)]);
    let (reference, prompt) =
        (Reference::new(model.clone()).unwrap().with(interventions.clone()), Vec::from_iter(0..70));
    for (earlier_taps, last) in [(vec![], 1), (vec![], 3), (vec![1, 2, 3, 4, 5], 6), (vec![1, 2], 4)] {
        for verify in [Verify::Off, Verify::Always] {
            let expected =
                earlier_taps.iter().chain([&last]).flat_map(|&it| reference.activations(&prompt, it));
            let request = Request {
                earlier_taps: earlier_taps.clone(),
                interventions: interventions.clone(),
                ..Request::tap(prompt.clone(), last)
            };
            let (mut swarm, mut given) =
                (swarm_with(&model, &[Span::new(0, 4), Span::new(4, 6)]), Vec::new());
            swarm.client.ask(swarm.now, request.verifying(verify));
            loop {
                match swarm.next() {
                    Seen::Message(envelope) => swarm.deliver(envelope),
                    Seen::Event(SessionEvent::Activations { values, .. }) => given.extend(values),
                    Seen::Event(SessionEvent::Done(_)) => break,
                    Seen::Event(SessionEvent::Failed(error)) => panic!("{error}"),
                    Seen::Event(_) | Seen::Nothing => {}
                }
            }
            assert!(given == Vec::from_iter(expected), "{earlier_taps:?} and {last}, {verify:?}");
        }
    }
}

#[test]
fn after_the_loss_of_a_recurrent_hop_each_edit_starts_from_the_last_state_before_it() {
    let folder = Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("recurrent-{}", std::process::id()));
    fs::create_dir_all(&folder).unwrap();
    for file in fs::read_dir(Path::new(FIXTURES).join("qwen3.5/folder")).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), folder.join(file.file_name())).unwrap();
    }
    let (config, context) = (folder.join("config.json"), r#""max_position_embeddings": "#);
    let longer = fs::read_to_string(&config).unwrap().replace(context, &format!("{context}1"));
    fs::write(config, longer).unwrap();
    let model = open(&folder);
    for verify in [Verify::Off, Verify::Always] {
        let swarm = &mut swarm_of(&model);
        // The answer passes the second kept state.
        let text = begin(swarm, &model, 2010, verify);
        let edit = |at: usize| say(swarm, &model, [&text[..at], &[0]].concat(), verify, false).cached;
        assert_eq!([2060, 2047, 1000].map(edit), [2048, 1024, 0], "{verify:?}");
    }
    fs::remove_dir_all(folder).unwrap();
}
