//! Sessions that change the blocks' outputs. The random worlds and the tests of taps run some through accidents.

use relay_model::{Intervention, Interventions, PAGE_POSITIONS, Positions, Reference};
use relay_protocol::*;

use crate::bench::*;
use crate::swarm::*;

fn change(block: u16, positions: Positions, value: f32) -> Intervention {
    let replaces = matches!(positions, Positions::At(_));
    Intervention { block, positions, replaces, vector: vec![value; MODEL.info().width] }
}

/// The same request with a change after every block, so that one lies wherever a chain is cut or tapped.
pub fn steered(request: Request) -> Request {
    let added = (0..MODEL.info().blocks).map(|block| change(block, Positions::From(block.into()), -0.25));
    let patched = change(2, Positions::At(vec![0, 5, 73, 410]), -0.5);
    Request { interventions: Vec::from_iter(added.chain([patched])).into(), ..request }
}

impl Bench {
    /// How many positions a replica with these changes starts from, if it is granted.
    fn steer(&mut self, spec: &ReplicaSpec, changes: &[Intervention]) -> Option<u32> {
        let (spec, interventions) = (Box::new(spec.clone()), Interventions::from(changes.to_vec()));
        match &self
            .say(CLIENT, Message::HookedSpec { spec, hooks: Hooks { interventions, recorded: vec![] } })[..]
        {
            [(CLIENT, Message::Status(status))] => Some(status.computed),
            [(CLIENT, Message::Refused { .. })] => None,
            other => panic!("{other:?}"),
        }
    }
}

#[test]
fn a_steered_session_gives_the_reference_s_digest_and_not_the_plain_one() {
    let request = steered(request(70, 20));
    let reference = Reference::new(MODEL.clone()).unwrap();
    let [plain, changed] = [Interventions::default(), request.interventions.clone()]
        .map(|changes| reference.with(changes).run(&request.prompt, &request.sampling, 20).digest);
    assert_ne!(plain, changed);
    assert_eq!(right_results(&request).pop_back(), Some(SessionEvent::Done(changed)));
}

#[test]
fn a_peer_refuses_changes_that_do_not_fit_the_model_or_are_too_many() {
    let good = change(1, Positions::From(0), 1.0);
    for (changes, is_granted) in [
        (vec![good.clone(); 1024], true),
        (vec![good.clone(); 1025], false),
        (vec![Intervention { vector: vec![], ..good.clone() }], false),
        (vec![Intervention { block: u16::MAX, ..good }], false),
        (vec![change(1, Positions::From(0), f32::NAN)], false),
        (vec![change(1, Positions::At(vec![2, 1]), 1.0)], false),
        (vec![change(1, Positions::At((0..20_000).collect()), 1.0)], false),
        // It would pass for the input of a challenge.
        (vec![change(1, Positions::At(vec![0]), 2.25)], false),
    ] {
        let mut bench = Bench::new();
        let spec = bench.spec(100, NEWCOMER);
        assert_eq!(bench.steer(&spec, &changes).is_some(), is_granted, "{:?}", changes[0]);
    }
}

#[test]
fn a_peer_gives_a_kv_cache_only_to_a_child_with_the_same_changes() {
    let changes =
        [vec![], vec![change(1, Positions::From(0), 0.0)], vec![change(1, Positions::From(0), -0.0)]];
    for (of_parent, of_child) in (0..3).flat_map(|a| (0..3).map(move |b| (a, b))) {
        let mut bench = Bench::new();
        let [parent, mut child] = [(); 2].map(|()| bench.spec(1000, NEWCOMER));
        bench.steer(&parent, &changes[of_parent]).unwrap();
        bench.say(CLIENT, prompt(parent.id, PAGE_POSITIONS));
        bench.say(CLIENT, Message::Close { id: parent.id, retain: true });
        child.open.as_mut().unwrap().parent =
            Some(Parent { id: parent.id, positions: PAGE_POSITIONS, is_kept: false });
        let reused = if of_parent == of_child { PAGE_POSITIONS } else { 0 };
        assert_eq!(bench.steer(&child, &changes[of_child]), Some(reused));
    }
}
