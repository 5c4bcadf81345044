use std::io;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Once};
use std::time::Duration;

use futures::StreamExt;
use libp2p::Stream;
use libp2p::swarm::SwarmEvent;
use relay_model::{ModelError, ModelSpec, Part, export};
use relay_protocol::{Computed, Cost, Floats, Holding, Job, PeerEvent, Slot, Span, Work};
use tokio::net::{TcpListener, TcpSocket};
use tokio::time::timeout;

use super::stream::{PATIENCE, PIECE_BYTES, framed, read, write};
use super::*;
use crate::address::{dialable, multiaddr, socket_of};
use crate::compute::Compute;
use crate::wire::{Opened, Opener};
use crate::{FetchEvent, Identity, NodeOptions, Peer, PeerOptions, Timer, transport};

pub(super) fn whole_model(dir: &Path) -> Arc<Model> {
    export(&Model::open(&ModelSpec::Seeded(2)).unwrap(), dir).unwrap();
    Arc::new(Model::open(&ModelSpec::Path(dir.into())).unwrap())
}

pub(super) async fn giver(model: Arc<Model>) -> Peer {
    Peer::start(PeerOptions::new(NodeOptions::new(model, Vec::new()), Holding::Any(0))).await.unwrap()
}

/// A node that does nothing but `answer` each stream on which it is asked for weights.
pub(super) async fn fake_giver<Answering>(
    answer: impl Fn(Stream) -> Answering + Send + 'static,
) -> JoinAddress
where
    Answering: Future<Output = io::Result<()>> + Send,
{
    let identity = Identity::random();
    let mut swarm = transport::swarm(&identity, None, None, Opener::answering(WEIGHTS_PROTOCOL));
    swarm.listen_on(multiaddr(([127, 0, 0, 1], 0).into())).unwrap();
    let SwarmEvent::NewListenAddr { address, .. } = swarm.select_next_some().await else { unreachable!() };
    tokio::spawn(async move {
        loop {
            if let SwarmEvent::Behaviour(Opened { stream, .. }) = swarm.select_next_some().await {
                let _ = answer(stream).await;
            }
        }
    });
    JoinAddress::new(identity.id(), socket_of(&address).unwrap())
}

fn true_answer(model: &Model, ask: &[u8]) -> Vec<u8> {
    let checkpoint = model.checkpoint().unwrap();
    match postcard::from_bytes(ask).unwrap() {
        Ask::Manifest => checkpoint.manifest_bytes().to_vec(),
        Ask::Chunk(chunk) => checkpoint.read_chunk(chunk).unwrap(),
        Ask::Proof { chunk, key } => {
            relay_model::proof_of(&checkpoint.read_chunk(chunk).unwrap(), &key).into()
        }
        Ask::Place { .. } => Vec::new(),
    }
}

/// A node that gives every answer with its last bit flipped, and counts them.
async fn liar(model: Arc<Model>, lies: Arc<AtomicU32>) -> JoinAddress {
    let lie = move |mut stream| {
        let (model, lies) = (model.clone(), lies.clone());
        async move {
            loop {
                let mut answer = true_answer(&model, &read(&mut stream, 16).await?);
                *answer.last_mut().unwrap() ^= 1;
                lies.fetch_add(1, Ordering::Relaxed);
                write(&mut stream, &framed(&answer)).await?;
            }
        }
    };
    fake_giver(lie).await
}

#[tokio::test]
async fn nothing_that_a_liar_gives_is_kept() {
    let (files, disk) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let whole = whole_model(files.path());
    let (hash, lies) = (whole.info().manifest.unwrap(), Arc::new(AtomicU32::new(0)));
    let liar = liar(whole.clone(), lies.clone()).await;
    let honest = giver(whole).await;
    let both = [liar, honest.address().clone()];

    let refused = fetch_model(&both[..1], None, "it", hash, disk.path()).await;
    assert!(matches!(refused, Err(NetError::Model(ModelError::BadManifest { .. }))));
    let model = Arc::new(fetch_model(&both, None, "it", hash, disk.path()).await.unwrap());

    let before = lies.load(Ordering::Relaxed);
    let refused = fetch_ends(&NodeOptions::new(model.clone(), both[..1].into())).await;
    assert!(matches!(refused, Err(NetError::NoWeights(Part::Ends))));
    assert!(lies.load(Ordering::Relaxed) > before && !model.checkpoint().unwrap().has_begun(Part::Ends));
    fetch_ends(&NodeOptions::new(model, both.into())).await.unwrap();
}

/// A way to `to`, at which every caller seems to come from 127.0.0.2.
async fn from_another_address(to: &JoinAddress) -> JoinAddress {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let way = JoinAddress::new(to.0.id, listener.local_addr().unwrap());
    let target = socket_of(&dialable(&to.0.address).unwrap()).unwrap();
    tokio::spawn(async move {
        while let Ok((mut caller, _)) = listener.accept().await {
            let socket = TcpSocket::new_v4().unwrap();
            socket.bind(([127, 0, 0, 2], 0).into()).unwrap();
            let mut onward = socket.connect(target).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut caller, &mut onward).await });
        }
    });
    way
}

#[tokio::test]
async fn an_address_that_holds_every_place_makes_way_for_another() {
    let files = tempfile::tempdir().unwrap();
    let giver = giver(whole_model(files.path())).await;
    let squatter = from_another_address(giver.address()).await;
    let place = async |address: &JoinAddress| {
        let mut call = Call::make(&address.0, WEIGHTS_PROTOCOL, None, None).await.ok()?;
        ask(call.stream(), &Ask::Manifest, MOST_MANIFEST_BYTES).await.ok().map(|_| call)
    };
    let places = async |address| {
        let calls = futures::future::join_all((0..=give::MOST_ASKERS).map(|_| place(address))).await;
        calls.into_iter().flatten().collect::<Vec<_>>()
    };

    let squatted = places(&squatter).await;
    let honest = places(giver.address()).await;
    let taken_back = places(&squatter).await;
    assert_eq!([squatted.len(), honest.len(), taken_back.len()], [64, 32, 0]);
}

#[tokio::test]
async fn requests_are_sent_ahead_of_their_answers() {
    let (files, disk) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let whole = whole_model(files.path());
    let checkpoint = whole.checkpoint().unwrap();
    let copy = Checkpoint::fetched("it", checkpoint.hash(), checkpoint.manifest_bytes().into(), disk.path());
    let span = Span { start: 0, end: 2 };
    // Its four parts are a chunk each, and it is answered only once it has asked for two.
    let giver = fake_giver(move |mut stream| {
        let whole = whole.clone();
        async move {
            loop {
                for ask in [read(&mut stream, 16).await?, read(&mut stream, 16).await?] {
                    write(&mut stream, &framed(&true_answer(&whole, &ask))).await?;
                }
            }
        }
    });
    let options = NodeOptions::new(Arc::new(copy.unwrap().into()), vec![giver.await]);
    let fetch = Fetcher::new(&options, None).unwrap().fetch_span(span);
    timeout(Duration::from_secs(120), fetch).await.unwrap().unwrap();
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn an_earlier_spans_blocks_make_way_when_the_disk_is_full() {
    let (files, disk) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let whole = whole_model(files.path());
    let hash = whole.info().manifest.unwrap();
    let giver = giver(whole).await;
    let join = vec![giver.address().clone()];
    let model = Arc::new(fetch_model(&join, None, "it", hash, disk.path()).await.unwrap());
    let fetcher = Fetcher::new(&NodeOptions::new(model.clone(), join), None).unwrap();
    let checkpoint = model.checkpoint().unwrap();

    fetcher.clone().fetch_span(Span::new(0, 1)).await.unwrap();
    fetcher.clone().fetch_span(Span::new(1, 2)).await.unwrap();
    assert_eq!(checkpoint.lacking(Part::Block(0)), [], "while there is room, they stay");

    // There is no room for block 1 for as long as block 0's file exists.
    let store = std::fs::read_dir(disk.path()).unwrap().next().unwrap().unwrap().path();
    std::fs::remove_file(store.join("block-1")).unwrap();
    let block_bytes = std::fs::metadata(store.join("block-0")).unwrap().len();
    checkpoint.limit_disk(checkpoint.bytes_for(0..2) - block_bytes);
    assert!(!checkpoint.is_over_disk_limit());
    fetcher.fetch_span(Span::new(1, 2)).await.unwrap();
    assert_eq!(checkpoint.lacking(Part::Block(1)), []);
    assert!(!checkpoint.has_begun(Part::Block(0)) && !checkpoint.is_over_disk_limit());
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_span_is_not_fetched_until_the_disk_has_synced_it() {
    let (files, disk) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let whole = whole_model(files.path());
    let (copy, giver) = (empty_copy(&whole, disk.path()), giver(whole).await);
    let fetcher = Fetcher::new(&NodeOptions::new(copy, vec![giver.address().clone()]), None).unwrap();
    fetcher.clone().fetch_span(Span::new(0, 1)).await.unwrap();

    // It takes every write, and refuses to sync.
    let store = std::fs::read_dir(disk.path()).unwrap().next().unwrap().unwrap().path();
    std::os::unix::fs::symlink("/dev/null", store.join("block-1")).unwrap();
    let refused = fetcher.fetch_span(Span::new(1, 2)).await;
    assert!(matches!(refused, Err(NetError::Model(ModelError::Write { .. }))));
}

/// More of them than are asked at first.
#[tokio::test]
async fn sources_that_drip_do_not_hold_up_a_fetch() {
    fetch_past_drippers(6).await;
}

#[tokio::test]
async fn nor_do_more_of_them_than_are_ever_asked_at_once() {
    fetch_past_drippers(roster::MOST_SOURCES + 6).await;
}

/// They all come before the one source that gives.
async fn fetch_past_drippers(drippers: usize) {
    let (files, disk) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let whole = whole_model(files.path());
    let checkpoint = whole.checkpoint().unwrap();
    let copy = Checkpoint::fetched("it", checkpoint.hash(), checkpoint.manifest_bytes().into(), disk.path());
    let mut sources = Vec::new();
    for _ in 0..drippers {
        let drip = async |mut stream| {
            write(&mut stream, &(relay_model::CHUNK_BYTES as u32).to_le_bytes()).await?;
            loop {
                write(&mut stream, &[0; PIECE_BYTES]).await?;
                tokio::time::sleep(PATIENCE / 2).await;
            }
        };
        sources.push(fake_giver(drip).await);
    }
    let give = move |mut stream| {
        let whole = whole.clone();
        async move {
            loop {
                let answer = true_answer(&whole, &read(&mut stream, 16).await?);
                write(&mut stream, &framed(&answer)).await?;
            }
        }
    };
    sources.push(fake_giver(give).await);

    let (listener, mut events) = tokio::sync::mpsc::channel(100);
    let options =
        NodeOptions { fetches: Some(listener), ..NodeOptions::new(Arc::new(copy.unwrap().into()), sources) };
    let fetch = Fetcher::new(&options, None).unwrap().fetch_span(Span::new(0, 2));
    timeout(Duration::from_secs(120), fetch).await.unwrap().unwrap();
    let last = std::iter::from_fn(|| events.try_recv().ok()).last();
    assert!(matches!(last, Some(FetchEvent::Progress { bytes, total_bytes }) if bytes == total_bytes));
}

/// The model that `whole` is, with none of its weights yet.
pub(super) fn empty_copy(whole: &Model, disk: &Path) -> Arc<Model> {
    let checkpoint = whole.checkpoint().unwrap();
    let manifest = checkpoint.manifest_bytes().into();
    Arc::new(Checkpoint::fetched(&whole.info().name, checkpoint.hash(), manifest, disk).unwrap().into())
}

#[tokio::test]
async fn a_peer_computes_with_the_blocks_that_it_has_while_it_fetches_another() {
    let (files, disk) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let whole = whole_model(files.path());
    let (copy, (release, released)) = (empty_copy(&whole, disk.path()), tokio::sync::watch::channel(false));
    let give_the_second_block_late = move |mut stream| {
        let (whole, mut released) = (whole.clone(), released.clone());
        async move {
            loop {
                let ask = read(&mut stream, 16).await?;
                if matches!(postcard::from_bytes(&ask), Ok(Ask::Chunk(chunk)) if chunk.part == Part::Block(1))
                {
                    released.wait_for(|&is_released| is_released).await.map_err(io::Error::other)?;
                }
                write(&mut stream, &framed(&true_answer(&whole, &ask))).await?;
            }
        }
    };
    let options = NodeOptions::new(copy.clone(), vec![fake_giver(give_the_second_block_late).await]);
    let (timer, kept, both) = (Timer::start().unwrap(), Span::new(0, 1), Span::new(0, 2));
    let mut compute = Compute::new(copy, Fetcher::new(&options, None), Cost::default(), None, timer.alarm());
    let mut answer_after = async |work: Vec<Work>| {
        work.into_iter().for_each(|work| compute.push(work));
        let answer = timeout(Duration::from_secs(120), std::future::poll_fn(|cx| compute.poll(cx)));
        answer.await.expect("the work waits behind the fetch").unwrap()
    };

    assert!(matches!(answer_after(vec![Work::Load(kept)]).await, Computed::Loaded(span) if span == kept));
    let batch = Work::Batch(vec![Job::new(Slot(0), kept, 0, 1, Floats::from_slice(&[3.0]))]);
    assert!(matches!(answer_after(vec![Work::Load(both), batch]).await, Computed::Batch(_)));
    release.send(true).unwrap();
    assert!(matches!(answer_after(Vec::new()).await, Computed::Loaded(span) if span == both));
}

#[tokio::test]
async fn weights_that_are_lost_between_their_fetch_and_their_load_are_fetched_again() {
    let (files, disk) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let whole = whole_model(files.path());
    let (copy, folder, losses) =
        (empty_copy(&whole, disk.path()), disk.path().to_owned(), Arc::new(Once::new()));
    let lose_the_first_block = move |mut stream| {
        let (whole, folder, losses) = (whole.clone(), folder.clone(), losses.clone());
        async move {
            loop {
                let ask = read(&mut stream, 16).await?;
                if matches!(postcard::from_bytes(&ask), Ok(Ask::Chunk(chunk)) if chunk.part == Part::Block(1))
                {
                    let store = std::fs::read_dir(&folder)?.next().unwrap()?.path();
                    losses.call_once(|| std::fs::write(store.join("block-0"), "").unwrap());
                }
                write(&mut stream, &framed(&true_answer(&whole, &ask))).await?;
            }
        }
    };
    let options = NodeOptions::new(copy.clone(), vec![fake_giver(lose_the_first_block).await]);
    let (fetcher, timer, both) = (Fetcher::new(&options, None), Timer::start().unwrap(), Span::new(0, 2));
    fetcher.clone().unwrap().fetch_span(Span::new(0, 1)).await.unwrap();
    let mut compute = Compute::new(copy, fetcher, Cost::default(), None, timer.alarm());
    compute.push(Work::Load(both));
    let answer = timeout(Duration::from_secs(120), std::future::poll_fn(|cx| compute.poll(cx))).await;
    assert!(matches!(answer.unwrap().unwrap(), Computed::Loaded(span) if span == both));
}

#[tokio::test]
async fn without_gossip_a_volunteer_finds_a_founder_that_has_the_files_and_no_blocks() {
    let (files, disks) = (tempfile::tempdir().unwrap(), [(); 2].map(|()| tempfile::tempdir().unwrap()));
    let whole = whole_model(files.path());
    let start = async |model, join: Option<&Peer>, holding| {
        let mut node = NodeOptions::new(model, Vec::from_iter(join.map(|peer| peer.address().clone())));
        node.strategy.gossip = false;
        Peer::start(PeerOptions::new(node, holding)).await.unwrap()
    };
    let founder = start(whole.clone(), None, Holding::Any(0)).await;
    let bootstrap = start(empty_copy(&whole, disks[0].path()), Some(&founder), Holding::Any(0)).await;
    let all = Holding::Pinned(Span::new(0, 2));
    let mut volunteer = start(empty_copy(&whole, disks[1].path()), Some(&bootstrap), all).await;
    let serving = async { while !matches!(volunteer.next_event().await.unwrap(), PeerEvent::Serving(_)) {} };
    timeout(Duration::from_secs(120), serving).await.expect("it never got its weights");
}
