//! Whole swarms on loopback, within one runtime.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use relay_model::{Digest, Generated, Model, ModelSpec, Reference, Sampling};
use relay_net::{Client, NetError, NodeOptions, Peer, PeerOptions, SteeredEvent, swarm_model};
use relay_protocol::{Holding, PeerEvent, Request, SessionEvent, Span};

const PROMPT: [u32; 3] = [5, 80, 3];

struct Swarm {
    model: Arc<Model>,
    founder: Peer,
    peers: Vec<Peer>,
}

impl Swarm {
    async fn new(blocks: u16, spans: impl IntoIterator<Item = (u16, u16)>) -> Swarm {
        let model = Arc::new(Model::open(&ModelSpec::Seeded(blocks)).unwrap());
        let founder = PeerOptions::new(NodeOptions::new(model.clone(), Vec::new()), Holding::Any(0));
        let mut swarm = Swarm { model, founder: Peer::join(founder).await.unwrap(), peers: Vec::new() };
        let serve = async |(start, end)| {
            let span = Span::new(start, end);
            let mut peer =
                Peer::join(PeerOptions::new(swarm.options(), Holding::Pinned(span))).await.unwrap();
            while peer.next_event().await.unwrap() != PeerEvent::Serving(span) {}
            peer
        };
        swarm.peers = futures::future::join_all(spans.into_iter().map(serve)).await;
        swarm
    }

    fn options(&self) -> NodeOptions {
        NodeOptions::new(self.model.clone(), vec![self.founder.address().clone()])
    }

    /// A client that has seen every peer.
    async fn client(&self) -> Client {
        let client = Client::connect(self.options()).await.unwrap();
        let sees_all = async {
            while client.survey().await.iter().filter(|advert| !advert.span.is_empty()).count()
                < self.peers.len()
            {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(20), sees_all).await.expect("some peer was never found");
        client
    }

    fn reference(&self, request: &Request) -> Generated {
        Reference::new(self.model.clone()).unwrap().run(
            &request.prompt,
            &request.sampling,
            request.max_tokens,
        )
    }
}

fn request(tokens: u32) -> Request {
    Request::new(PROMPT.to_vec(), tokens, Sampling::new(7, 0.8))
}

fn generated(events: impl IntoIterator<Item = SessionEvent>) -> Generated {
    let mut generated = Generated { tokens: Vec::new(), digest: Digest::default() };
    for event in events {
        match event {
            SessionEvent::Token { id, .. } => generated.tokens.push(id),
            SessionEvent::Done(digest) => generated.digest = digest,
            SessionEvent::Failed(error) => panic!("{error}"),
            _ => {}
        }
    }
    generated
}

#[tokio::test]
async fn many_clients_on_one_thread_find_many_peers_and_get_exact_tokens() {
    let swarm = Swarm::new(96, (0..36).map(|i| (i % 12 * 8, i % 12 * 8 + 8))).await;
    let sessions =
        (0..10).map(|_| async { swarm.client().await.generate(request(8)).collect::<Vec<_>>().await });
    for events in futures::future::join_all(sessions).await {
        assert_eq!(generated(events), swarm.reference(&request(8)));
    }
}

#[tokio::test]
async fn a_session_outlives_a_crash_and_a_leave_while_its_reader_lags() {
    let mut swarm = Swarm::new(4, [(0, 4); 3]).await;
    let mut session = swarm.client().await.generate(request(1200));
    let (mut events, mut holder) = (Vec::new(), None);
    while let Some(event) = session.next().await {
        match &event {
            SessionEvent::Route(chain) => holder = Some(chain[0].0),
            SessionEvent::Token { index: index @ (10 | 600), .. } => {
                let at = swarm.peers.iter().position(|peer| Some(peer.address().0.id) == holder).unwrap();
                let mut peer = swarm.peers.remove(at);
                if *index == 600 {
                    peer.leave();
                    while peer.next_event().await.unwrap() != PeerEvent::Left {}
                }
            }
            _ => {}
        }
        events.push(event);
    }
    assert_eq!(generated(events), swarm.reference(&request(1200)));
}

#[tokio::test]
async fn a_caller_can_choose_each_token_from_the_logits() {
    let swarm = Swarm::new(4, [(0, 2), (2, 4)]).await;
    let wanted = Request { sampling: Sampling::new(99, 1.5), ..request(12) };
    let mut session = swarm.client().await.steer(request(12));
    let mut events = Vec::new();
    while let Some(event) = session.next().await {
        match event {
            SteeredEvent::Choose(choice) => {
                assert!(choice.pick(u32::MAX).is_err());
                choice
                    .pick(wanted.sampling.pick(&choice.logits(), choice.position(), &Default::default()))
                    .unwrap();
            }
            SteeredEvent::Session(event) => events.push(event),
        }
    }
    assert_eq!(generated(events), swarm.reference(&wanted));
}

#[tokio::test]
async fn penalties_and_biases_give_the_single_machine_run() {
    let swarm = Swarm::new(4, [(0, 2), (2, 4)]).await;
    let (client, plain) = (swarm.client().await, request(60).sampling);
    for sampling in [
        Sampling { logit_bias: vec![(3, 4.0)], min_p: 0.1, ..plain.clone() },
        Sampling { presence_penalty: 1.0, frequency_penalty: 0.5, repetition_penalty: 1.5, ..plain },
    ] {
        let wanted = Request { sampling, ..request(60) };
        assert_ne!(swarm.reference(&wanted), swarm.reference(&request(60)));
        assert_eq!(
            generated(client.generate(wanted.clone()).collect::<Vec<_>>().await),
            swarm.reference(&wanted)
        );
    }
}

#[tokio::test]
async fn a_tap_gives_the_prompts_activations_at_any_boundary() {
    let swarm = Swarm::new(4, [(0, 2), (2, 4), (0, 2), (2, 4)]).await;
    let (client, reference) = (swarm.client().await, Reference::new(swarm.model.clone()).unwrap());
    let prompt: Vec<u32> = (0..200).collect();
    for (boundary, verified) in [(1, false), (2, false), (3, true), (4, false), (4, true)] {
        let mut session = client.generate(Request { verified, ..Request::tap(prompt.clone(), boundary) });
        let mut tapped = Vec::new();
        while let Some(event) = session.next().await {
            match event {
                SessionEvent::Activations { start, values } => {
                    assert_eq!(start as usize * swarm.model.info().width, tapped.len());
                    tapped.extend(values);
                }
                SessionEvent::Token { .. } | SessionEvent::Failed(_) => panic!("{event:?}"),
                _ => {}
            }
        }
        assert!(tapped == reference.activations(&prompt, boundary), "boundary {boundary}");
    }
}

#[tokio::test]
async fn joining_says_what_is_wrong() {
    let swarm = Swarm::new(4, []).await;
    let join = swarm.options().join;
    assert_eq!(&swarm_model(&join, None).await.unwrap(), swarm.model.info());

    let other = NodeOptions::new(Arc::new(Model::open(&ModelSpec::Seeded(5)).unwrap()), join.clone());
    assert!(matches!(Client::connect(other).await, Err(NetError::OtherModel { .. })));

    let mut same_port = PeerOptions::new(swarm.options(), Holding::Any(0));
    same_port.listen = join[0].0.address.0.parse().unwrap();
    assert!(matches!(Peer::join(same_port).await, Err(NetError::Listen { .. })));

    drop(swarm);
    assert!(matches!(swarm_model(&join, None).await, Err(NetError::Unreachable(_))));
}

#[tokio::test]
async fn a_founder_does_not_wait_for_a_stranger_that_it_remembers() {
    let model = Arc::new(Model::open(&ModelSpec::Seeded(2)).unwrap());
    let mute = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let stranger =
        relay_net::JoinAddress::new(relay_net::Identity::random().id(), mute.local_addr().unwrap());
    let (remembered, join) = (vec![stranger.0.id], vec![stranger]);
    let node = NodeOptions { remembered, has_founded: true, ..NodeOptions::new(model, join) };
    let mut founder = Peer::start(PeerOptions::new(node, Holding::Any(2))).await.unwrap();
    let serves = async { while !matches!(founder.next_event().await.unwrap(), PeerEvent::Serving(_)) {} };
    tokio::time::timeout(Duration::from_secs(60), serves).await.expect("it never serves");
}
