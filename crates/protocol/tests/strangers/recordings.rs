//! Replicas that record several boundaries. The random worlds run whole sessions of that kind.

use relay_model::Reference;
use relay_protocol::*;

use crate::bench::*;
use crate::swarm::*;

impl Bench {
    fn record(&mut self, positions: u32, recorded: &[u16], tap: Option<u16>) -> Result<ReplicaSpec, Refusal> {
        let mut spec = self.spec(positions, NEWCOMER);
        spec.open.as_mut().unwrap().tap = tap;
        let hooks = Hooks { recorded: recorded.into(), ..Hooks::default() };
        match self.say(CLIENT, Message::HookedSpec { spec: Box::new(spec.clone()), hooks })[..] {
            [(_, Message::Refused { reason, .. })] => Err(reason),
            _ => Ok(spec),
        }
    }
}

#[test]
fn each_boundary_comes_in_order_and_with_the_changes_made() {
    let tap = crate::steering::steered(Request {
        earlier_taps: vec![1, 4, 5],
        ..Request::tap((0..90).collect(), 7)
    });
    let reference = Reference::new(MODEL.clone()).unwrap().with(tap.interventions.clone());
    let expected = [1, 4, 5, 7].map(|it| SessionEvent::Activations {
        start: 0,
        values: reference.activations(&tap.prompt, it).into(),
    });
    assert!(right_results(&tap).iter().take(4).eq(&expected));
}

#[test]
fn a_peer_records_only_its_replica_s_boundaries_and_within_half_of_its_memory_for_rows() {
    let mut bench = Bench::new();
    for (recorded, tap) in [(&[0][..], None), (&[5], None), (&[2, 2], None), (&[1], Some(2))] {
        assert_eq!(bench.record(10, recorded, tap), Err(Refusal::NotHeld));
    }
    let first = bench.record(CACHE / 4, &[1, 2, 4], None).unwrap();
    assert_eq!(bench.record(CACHE / 4, &[1, 2], None), Err(Refusal::backlogged(BLOCKS)));
    bench.close(CLIENT, first.id);
    assert!(bench.record(CACHE / 4, &[1, 2], None).is_ok());
}

#[test]
fn only_the_client_reads_a_recording_and_not_over_and_over() {
    let mut bench = Bench::new();
    let spec = bench.record(200, &[1, 2, 3, 4], None).unwrap();
    bench.say(CLIENT, prompt(spec.id, 200));
    let mut read = |reader, serial| {
        let subscription = subscription(serial, Class::Prefill);
        let ask = Subscribe { boundary: RECORDING, subscription, ..subscribe(&spec, reader) };
        rows_to(reader, &[bench.say(reader, Message::Subscribe(Box::new(ask))), bench.wait(2.0)].concat())
    };
    assert_eq!([read(node(7), 1), read(CLIENT, 1)], [0, 800]);
    assert!((800..8 * 800).contains(&(2..20).map(|serial| read(CLIENT, serial)).sum::<u32>()));
}
