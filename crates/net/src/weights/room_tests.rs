use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use relay_model::{Chunk, Model, Part};
use relay_protocol::Span;

use super::Fetcher;
use super::copies::Sightings;
use super::room::{Room, make_room};
use super::stream::{framed, read, write};
use super::tests::{empty_copy, fake_giver, giver, whole_model};
use crate::{JoinAddress, NodeOptions, Peer};

const PARTS: [Part; 2] = [Part::Embedding, Part::Block(0)];

/// What an earlier run has left on `disk`.
fn copy_of_parts(whole: &Model, disk: &Path) -> Arc<Model> {
    for chunk in PARTS.map(|part| Chunk { part, index: 0 }) {
        let bytes = whole.checkpoint().unwrap().read_chunk(chunk).unwrap();
        empty_copy(whole, disk).checkpoint().unwrap().write_chunk(chunk, &bytes).unwrap();
    }
    empty_copy(whole, disk)
}

fn kept(model: &Model) -> [bool; 2] {
    PARTS.map(|part| model.checkpoint().unwrap().lacking(part).is_empty())
}

/// `source` has had its weights for long enough.
async fn room(model: &Arc<Model>, source: &JoinAddress) -> Room {
    let mut seen = Sightings::default();
    seen.standing = Duration::ZERO;
    make_room(&NodeOptions::new(model.clone(), Vec::new()), PARTS.into(), vec![source.0.clone()], &seen)
        .await
        .unwrap()
}

async fn makes_room(node: &NodeOptions, sources: &[&Peer], seen: &Sightings) -> bool {
    let sources = sources.iter().map(|source| source.address().0.clone()).collect();
    matches!(make_room(node, PARTS.into(), sources, seen).await.unwrap(), Room::Made)
}

#[tokio::test]
async fn a_newcomer_s_copy_is_not_enough_even_for_two_peers_but_a_second_copy_is() {
    let [files, disk, his, hers] = [(); 4].map(|()| tempfile::tempdir().unwrap());
    let whole = whole_model(files.path());
    let (node, seen) =
        (NodeOptions::new(copy_of_parts(&whole, disk.path()), Vec::new()), Sightings::default());
    let visitor = giver(copy_of_parts(&whole, his.path())).await;
    let twin = giver(empty_copy(&whole, his.path())).await;
    assert!(!makes_room(&node, &[&visitor, &twin], &seen).await);
    assert_eq!(kept(&node.model), [true, true]);
    let second = giver(copy_of_parts(&whole, hers.path())).await;
    assert!(makes_room(&node, &[&visitor, &twin, &second], &seen).await);
}

#[tokio::test]
async fn one_copy_is_enough_once_it_has_lasted_or_if_it_is_the_file_of_a_node_that_was_named() {
    let [files, disk, his] = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let whole = whole_model(files.path());
    let (mut node, mut seen) =
        (NodeOptions::new(copy_of_parts(&whole, disk.path()), Vec::new()), Sightings::default());
    let (holder, founder) = (giver(copy_of_parts(&whole, his.path())).await, giver(whole).await);
    node.join = vec![holder.address().clone()];
    assert!(!makes_room(&node, &[&holder], &seen).await);
    let first_seen = std::time::Instant::now();
    assert!(!makes_room(&node, &[&founder], &seen).await);

    node.join.push(founder.address().clone());
    assert!(makes_room(&node, &[&founder], &seen).await);
    seen.standing = first_seen.elapsed();
    assert!(makes_room(&node, &[&holder], &seen).await);
}

#[tokio::test]
async fn one_part_goes_at_a_time_and_only_on_proof_of_another_copy() {
    let [files, disk, empty] = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let whole = whole_model(files.path());
    let own = copy_of_parts(&whole, disk.path());
    let boast = async |mut stream| loop {
        read(&mut stream, 64).await?;
        write(&mut stream, &framed(&[0; 32])).await?;
    };
    let lacker = giver(empty_copy(&whole, empty.path())).await;
    for source in [lacker.address(), &fake_giver(boast).await] {
        assert!(matches!(room(&own, source).await, Room::Lacking { kept: Some(Part::Embedding) }));
        assert_eq!(kept(&own), [true, true]);
    }
    assert!(matches!(room(&own, giver(whole).await.address()).await, Room::Made));
    assert_eq!(kept(&own), [false, true]);
}

#[tokio::test]
async fn two_peers_never_each_delete_on_the_other_s_word() {
    let files = tempfile::tempdir().unwrap();
    let whole = whole_model(files.path());
    for _ in 0..10 {
        let disks = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [ada, ben] = disks.each_ref().map(|disk| copy_of_parts(&whole, disk.path()));
        let peers = [giver(ada.clone()).await, giver(ben.clone()).await];
        tokio::join!(room(&ada, peers[1].address()), room(&ben, peers[0].address()));
        assert!(kept(&ada).into_iter().zip(kept(&ben)).all(|(hers, his)| hers || his));
    }
}

#[tokio::test]
async fn a_peer_that_shares_the_folder_is_no_other_copy_and_keeps_what_it_needs() {
    let [files, disk] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let whole = whole_model(files.path());
    let (own, sharer) = (copy_of_parts(&whole, disk.path()), empty_copy(&whole, disk.path()));
    room(&own, giver(sharer.clone()).await.address()).await;
    assert_eq!(kept(&own), [true, true]);

    sharer.checkpoint().unwrap().reserve(&[Part::Embedding]);
    room(&own, giver(whole).await.address()).await;
    assert_eq!(kept(&own), [true, false]);
}

#[test]
fn a_sharer_that_is_paused_before_a_deletion_holds_nobody_up_and_then_deletes_nothing() {
    let [files, disk] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (whole, runtime) = (
        whole_model(files.path()),
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap(),
    );
    let (paused, own) = (copy_of_parts(&whole, disk.path()), empty_copy(&whole, disk.path()));
    let spare = paused.checkpoint().unwrap().lock_spare(Part::Block(0)).unwrap();

    let fetch =
        Fetcher::new(&NodeOptions::new(own.clone(), Vec::new()), None).unwrap().fetch_span(Span::new(0, 1));
    runtime.block_on(async { tokio::time::timeout(Duration::from_secs(60), fetch).await }).unwrap().unwrap();
    assert!(spare.delete().is_err());
    drop(spare);
    assert!(
        paused.checkpoint().unwrap().lock_spare(Part::Block(0)).is_none_or(|again| again.delete().is_err())
    );
    assert_eq!(kept(&own), [true, true]);
}
