//! The weights of models that their swarms have left. Nobody could prove a copy of those, so they need another reason to go.
//!
//! A model is looked into when a node that the user named for it is named again, for another. It counts as *left* while one of its
//! named nodes runs another model, and none of them, nor any peer that is remembered, may still run it. They are asked anew before
//! each deletion. One that takes a call and does not say, as under another key, keeps the model here.

use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use futures::future::join_all;
use futures::{StreamExt, stream};
use relay_clock::Age;
use relay_model::{Checkpoint, Model};
use tokio::net::TcpStream;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::records::{MOST_NODES, Record, Records};
use crate::settings::DIAL_TIMEOUT;
use crate::{JoinAddress, JoinTarget, NodeOptions, SwarmKey, find_swarm};

/// A verdict stands for so long, since a full disk asks for one at each part.
const FRESH_FOR: Duration = Duration::from_secs(10);
/// The nodes of a model that is not yet to be deleted are left in peace for so long, however often peers start.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(30 * 60);
const ASKED_AT_ONCE: usize = 64;

/// One peer's view of the other models in its place for weights.
pub struct LeftModels {
    records: Records,
    own: Arc<Model>,
    key: Option<SwarmKey>,
    named: Vec<JoinTarget>,
    /// Peers that this machine remembers otherwise, whichever model they ran.
    remembered: Vec<SocketAddr>,
    /// The peers that have yet to be recorded, the latest first. `None` once there is nothing to save.
    unsaved: Mutex<Option<VecDeque<SocketAddr>>>,
    /// Held while saving.
    has_saved: tokio::sync::Mutex<bool>,
    verdict: tokio::sync::Mutex<Option<Verdict>>,
}

struct Verdict {
    at: Instant,
    /// It may lack models that were left less long ago.
    ago: Duration,
    left: Vec<Left>,
}

#[derive(Clone)]
struct Left {
    record: Record,
    model: Arc<Checkpoint>,
    age: Duration,
}

#[derive(PartialEq)]
enum Answer {
    RunsIt,
    RunsAnother,
    DoesNotSay,
    Absent,
}

impl LeftModels {
    /// `None` if `node`'s model has no weights to store.
    pub fn new(node: &NodeOptions, records: Records, remembered: &[JoinAddress]) -> Option<LeftModels> {
        node.model.checkpoint()?;
        Some(LeftModels {
            records,
            own: node.model.clone(),
            key: node.key,
            named: node.targets.clone(),
            remembered: remembered.iter().filter_map(socket_of).collect(),
            unsaved: Mutex::new(Some(node.join.iter().filter_map(socket_of).collect())),
            has_saved: Default::default(),
            verdict: Default::default(),
        })
    }

    pub(crate) fn meet(&self, peer: SocketAddr) {
        let mut unsaved = self.unsaved();
        let peers = unsaved.get_or_insert_default();
        peers.retain(|known| *known != peer);
        peers.push_front(peer);
        peers.truncate(MOST_NODES);
    }

    /// Records that its own model is in use, and the peers that it has met since the last call. Says whether it could.
    pub async fn save(&self) -> bool {
        let mut has_saved = self.has_saved.lock().await;
        let Some(peers) = self.unsaved().take().map(Vec::from) else { return true };
        let (model, named) = (self.own.clone(), Vec::from_iter(self.named.iter().map(JoinTarget::to_string)));
        let (noted, is_first) = (peers.clone(), !*has_saved);
        let note = move |records: &Records| {
            let model = model.checkpoint().expect("`new` has seen it");
            if is_first {
                records.keep_manifest(model)?;
            }
            records.note(model.hash(), &named, &noted)
        };
        let saved = self.on_disk(note).await;
        *has_saved = matches!(saved, Some(Ok(())));
        if let Some(Err(error)) = saved {
            tracing::debug!("cannot record this swarm in {}: {error}", self.records.folder.display());
            self.unsaved().get_or_insert_default();
            peers.into_iter().rev().for_each(|peer| self.meet(peer));
        }
        *has_saved
    }

    /// What they would give back.
    pub async fn bytes(&self) -> u64 {
        let left = self.left(Duration::ZERO).await;
        self.on_disk(move |_| left.iter().map(|it| it.model.spare_bytes()).sum()).await.unwrap_or(0)
    }

    /// Deletes the model that was left first, if that was at least so long `ago`, but for parts that a running node uses.
    /// Says in which folder, if it has deleted anything.
    pub async fn delete_one(&self, ago: Duration) -> Option<PathBuf> {
        let left = self.left(ago).await;
        let delete = move |records: &Records| {
            left.iter().filter(|it| it.age >= ago).find_map(|Left { record, model, .. }| {
                let (deleted, remaining) = model.delete_stored();
                if remaining == 0 {
                    records.forget(record);
                }
                (deleted > 0).then(|| records.weights.join(Checkpoint::store_name(record.manifest)))
            })
        };
        self.on_disk(delete).await?
    }

    /// The longest left first. It may lack those that were left less than so long `ago`.
    async fn left(&self, ago: Duration) -> Vec<Left> {
        let mut verdict = self.verdict.lock().await;
        if let Some(verdict) = verdict.as_ref().filter(|it| it.at.elapsed() < FRESH_FOR && it.ago <= ago) {
            return verdict.left.clone();
        }
        let mut others = self.on_disk(Records::all).await.unwrap_or_default();
        others.retain(|record| Some(record.manifest) != self.own.info().manifest && !can_wait(record, ago));
        let reviews = join_all(others.into_iter().map(|record| self.review(record))).await;
        let mut left = Vec::from_iter(reviews.into_iter().flatten());
        left.sort_by_key(|it| std::cmp::Reverse(it.age));
        verdict.insert(Verdict { at: Instant::now(), ago, left }).left.clone()
    }

    async fn review(&self, record: Record) -> Option<Left> {
        let is_left = self.is_left(&record).await;
        let mut age = record.left.clone().or(is_left.map(|_| Age::of(Duration::ZERO)));
        age.take_if(|_| is_left == Some(false));
        let proven = age.as_mut().map(Age::update);
        let save = move |records: &Records| {
            let record = records.set_left(&record, age).filter(|_| is_left == Some(true))?;
            Some(Left { model: records.open(&record)?.into(), record, age: proven? })
        };
        self.on_disk(save).await?
    }

    /// `None` if nobody says, as when this machine is cut off.
    async fn is_left(&self, record: &Record) -> Option<bool> {
        let theirs = Vec::from_iter(record.named.iter().filter_map(|text| text.parse().ok()));
        let (mut named, ours) = futures::join!(resolved(&theirs), resolved(&self.named));
        if record.left.is_some() {
            // The nodes that once said so may be gone by now.
            named.extend(ours);
        } else if named.is_disjoint(&ours) {
            return None;
        }
        let known: BTreeSet<_> = named.iter().chain(&record.peers).copied().collect();
        let all: BTreeSet<_> = known.iter().chain(&self.remembered).copied().collect();
        let questions =
            Vec::from_iter(all.into_iter().map(|at| async move { (at, self.ask(at, record).await) }));
        let mut answers = stream::iter(questions).buffer_unordered(ASKED_AT_ONCE);
        let (mut has_moved_on, mut is_in_doubt) = (false, false);
        while let Some((at, answer)) = answers.next().await {
            if answer == Answer::RunsIt {
                return Some(false);
            }
            has_moved_on |= answer == Answer::RunsAnother && named.contains(&at);
            is_in_doubt |= answer == Answer::DoesNotSay && known.contains(&at);
        }
        (has_moved_on && !is_in_doubt).then_some(true)
    }

    /// Whoever is there, since a peer may have a new identity at each start.
    async fn ask(&self, at: SocketAddr, record: &Record) -> Answer {
        match timeout(DIAL_TIMEOUT, TcpStream::connect(at)).await {
            Ok(Ok(_)) => {}
            // It is this process that cannot call.
            Ok(Err(error)) if !is_absence(&error) => return Answer::DoesNotSay,
            _ => return Answer::Absent,
        }
        for key in [self.key].into_iter().chain(self.key.map(|_| None)) {
            if let Ok((_, model)) = find_swarm(&[at.into()], key, None).await {
                let is_same = model.manifest == Some(record.manifest);
                return if is_same { Answer::RunsIt } else { Answer::RunsAnother };
            }
        }
        Answer::DoesNotSay
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Records) -> T + Send + 'static,
    ) -> Option<T> {
        let records = self.records.clone();
        spawn_blocking(move || work(&records)).await.ok()
    }

    fn unsaved(&self) -> MutexGuard<'_, Option<VecDeque<SocketAddr>>> {
        self.unsaved.lock().expect("no holder of the lock panics")
    }
}

fn can_wait(record: &Record, ago: Duration) -> bool {
    let [left, asked] = [&record.left, &record.asked].map(|age| age.clone().map(|mut it| it.update()));
    // After a reboot no time at all is known to have passed.
    left.is_some_and(|left| left < ago)
        && asked.is_some_and(|asked| !asked.is_zero() && asked < ASK_AGAIN_AFTER)
}

fn is_absence(error: &std::io::Error) -> bool {
    use std::io::ErrorKind::{
        AddrNotAvailable, ConnectionRefused, HostUnreachable, NetworkUnreachable, TimedOut,
    };
    matches!(
        error.kind(),
        AddrNotAvailable | ConnectionRefused | HostUnreachable | NetworkUnreachable | TimedOut
    )
}

fn socket_of(peer: &JoinAddress) -> Option<SocketAddr> {
    peer.0.address.0.parse().ok()
}

async fn resolved(targets: &[JoinTarget]) -> BTreeSet<SocketAddr> {
    join_all(targets.iter().map(JoinTarget::resolve)).await.into_iter().flatten().flatten().collect()
}
