//! Brings the parts that this machine lacks: from the web server that its user named, or else from other nodes.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rand::seq::{IndexedRandom, SliceRandom};
use relay_model::{CHUNK_BYTES, Checkpoint, Chunk, ModelError, PARALLEL_REQUESTS, Part};
use relay_protocol::{Advert, Contact, Span};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::copies::Sightings;
use super::pace::{Change, Pace, Period, SOURCES};
use super::room::{Room, make_room};
use super::roster::{HangUp, MOST_SOURCES, Roster};
use super::stream::{Ask, PATIENCE, read_while, send};
use super::wanted::{OVERDUE, Wanted};
use super::ways::{self, Ways};
use crate::call::Call;
use crate::{Client, FetchEvent, Identity, NetError, NodeOptions, peer_name};

/// Once all known nodes have been tried and no chunk comes, the swarm is surveyed again this often.
const SURVEY_EVERY: Duration = Duration::from_secs(15);

/// How often an idle source looks for work.
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(100);

/// How many of the likeliest peers are tried after one survey, beside those that the node joined by.
const LIKELIEST_TRIED: usize = 48;

/// And how many of the others, at random, since anybody can claim to hold what is wanted.
const OTHERS_TRIED: usize = 16;

/// A source is asked for as many chunks ahead as it gave in this time, and for two more. That keeps a link busy
/// whose round trip is shorter, and leaves little waiting at a slow source when the others have finished.
const WORK_AHEAD: Duration = Duration::from_secs(1);

/// A stream's window grows to no more than so many chunks.
const MOST_AHEAD: usize = 16;

/// The wait after a fruitless round grows by this each time, up to ten times as long.
const RETRY_AFTER: Duration = Duration::from_millis(500);

/// A deleted file keeps its room until those who were reading it have closed it.
const READERS_GRACE: Duration = Duration::from_millis(100);

/// A client has a user waiting, and gives up after so many fruitless rounds. A peer never does.
const CLIENT_ROUNDS: u32 = 3;

/// Fetches what a client needs, if it is not on this machine, and loads it: the head and the tokenizer.
pub async fn fetch_ends(options: &NodeOptions) -> Result<(), NetError> {
    if let Some(fetcher) = Fetcher::new(options, None) {
        fetcher.fetch(fetcher.checkpoint().parts_for_client(), CLIENT_ROUNDS).await?;
    }
    Ok(options.model.load_ends()?)
}

/// Fetches what a client needs to compute one block, if it is not on this machine.
pub(super) async fn fetch_block(options: &NodeOptions, ways: Ways, block: u16) -> Result<(), NetError> {
    if let Some(fetcher) = Fetcher::new(options, Some(ways)) {
        fetcher.fetch(fetcher.checkpoint().parts_for(block..block + 1), CLIENT_ROUNDS).await?;
    }
    Ok(())
}

#[derive(Clone)]
pub struct Fetcher {
    node: NodeOptions,
    ways: Ways,
    /// Set while it fetches a span, for which other parts may make way. Whoever makes room holds the lock.
    making_room_for: Option<Arc<tokio::sync::Mutex<Span>>>,
    seen: Sightings,
}

/// The requests under way to one node, which answers them in order.
#[derive(Default)]
struct Pipeline {
    call: Option<Call>,
    asked: VecDeque<Chunk>,
    /// When each of the latest chunks came.
    arrivals: VecDeque<Instant>,
}

impl Fetcher {
    /// `None` for a model that this machine has all of, and no other place for. A node that is running gives its `ways`.
    pub fn new(options: &NodeOptions, ways: Option<Ways>) -> Option<Fetcher> {
        let checkpoint = options.model.checkpoint()?;
        let node = checkpoint.takes_chunks().then(|| options.clone())?;
        Some(Fetcher {
            node,
            ways: ways.unwrap_or_default(),
            making_room_for: None,
            seen: Sightings::default(),
        })
    }

    /// Ends once all that a holder of `span` needs is on disk, undamaged and synced. If the disk fills up, other parts make way,
    /// or else it ends in [`NetError::NoRoom`].
    pub async fn fetch_span(mut self, span: Span) -> Result<(), NetError> {
        self.making_room_for = Some(Arc::new(span.into()));
        let parts = self.checkpoint().parts_for(span.blocks());
        if self.off_thread(|fetcher| fetcher.checkpoint().is_over_disk_limit()).await? {
            self.shrink_to_limit(span).await?;
        }
        // Even the user's own files may have been overwritten since the start.
        let fetched_bytes = self.fetch(parts.clone(), u32::MAX).await?;
        if self.checkpoint().is_fetched() || fetched_bytes > 0 {
            self.sync(parts.clone(), fetched_bytes).await?;
        }
        if self.checkpoint().keeps_copies() { self.copy(span, parts).await } else { Ok(()) }
    }

    /// As far as it can, since the limit may be lower than in an earlier run.
    async fn shrink_to_limit(&self, span: Span) -> Result<(), NetError> {
        while matches!(self.make_room_for(span).await?, Room::Made) {
            if !self.off_thread(|fetcher| fetcher.checkpoint().is_over_disk_limit()).await? {
                return Ok(());
            }
        }
        tracing::warn!(
            "the weights take more than --disk allows, but the rest are in use or may be the last copy"
        );
        Ok(())
    }

    async fn make_room_for(&self, span: Span) -> Result<Room, NetError> {
        let needed = self.checkpoint().parts_for(span.blocks());
        let mut others = self.off_thread(|fetcher| fetcher.checkpoint().fetched_parts()).await?;
        others.retain(|part| !needed.contains(part));
        let sources = if others.is_empty() { Vec::new() } else { self.sources(others.clone()).await? };
        make_room(&self.ways.of(&self.node), others, sources, &self.seen).await.map_err(|_| NetError::Stopped)
    }

    async fn sync(&self, parts: Vec<Part>, fetched_bytes: u64) -> Result<(), NetError> {
        // Each part's sync finds only its own failed writes, so a failure does not end the round.
        let sync = |fetcher: Fetcher| {
            parts.into_iter().map(|part| fetcher.checkpoint().sync(part)).fold(Ok(()), Result::and)
        };
        match self.off_thread(sync).await? {
            Err(error) if fetched_bytes == 0 && is_read_only(&error) => Ok(()),
            synced => Ok(synced?),
        }
    }

    /// Older copies make way, if the user's files still have them. A peer can serve without copies, so it waits for no other node's proof.
    async fn copy(&self, span: Span, parts: Vec<Part>) -> Result<(), NetError> {
        if self.off_thread(|fetcher| fetcher.checkpoint().is_over_disk_limit()).await? {
            // The limit is lower than when they were made.
            let parts = parts.clone();
            self.off_thread(move |fetcher| fetcher.checkpoint().undo_copy(&[], &parts)).await?;
        }
        let present = self.off_thread(|fetcher| fetcher.checkpoint().fetched_parts()).await?;
        let (old, new): (Vec<Part>, Vec<Part>) = parts.iter().partition(|part| present.contains(part));
        let others = Vec::from_iter(present.into_iter().filter(|part| !parts.contains(part)));
        let mut left = VecDeque::from(parts.clone());
        self.off_thread(move |fetcher| fetcher.checkpoint().reserve(&parts)).await?;
        let error = loop {
            let Some(&part) = left.front() else { return Ok(()) };
            let Err(error) = self.off_thread(move |fetcher| fetcher.checkpoint().copy(part)).await? else {
                left.pop_front();
                continue;
            };
            if !is_full(&error)
                || !matches!(
                    make_room(&self.node, others.clone(), Vec::new(), &self.seen).await,
                    Ok(Room::Made)
                )
            {
                break error;
            }
            sleep(READERS_GRACE).await;
        };
        self.off_thread(move |fetcher| fetcher.checkpoint().undo_copy(&old, &new)).await?;
        tracing::warn!("keep the model's own files, since this peer has no copy of blocks {span}: {error}");
        Ok(())
    }

    /// Gives the number of bytes that were lacking.
    async fn fetch(&self, parts: Vec<Part>, most_fruitless: u32) -> Result<u64, NetError> {
        let wanted = Mutex::new(self.off_thread(|fetcher| fetcher.take_stock(parts)).await?);
        let (mut fruitless, total_bytes) = (0, lock(&wanted).total_bytes);
        loop {
            let Some(Chunk { part, .. }) = lock(&wanted).lacking().next() else { return Ok(total_bytes) };
            if fruitless == most_fruitless {
                return Err(NetError::NoWeights(part));
            }
            if fruitless == 2 {
                self.tell(FetchEvent::Waiting(part));
            }
            sleep(RETRY_AFTER * fruitless.min(10)).await;

            let before = lock(&wanted).bytes;
            self.round(&wanted).await?;
            fruitless = if lock(&wanted).bytes == before { fruitless + 1 } else { 0 };
        }
    }

    /// Fetches until nothing is lacking, or every source has ended. Nodes are asked only once the web server has failed,
    /// if there is one. But whenever no chunk has come for a while, more are asked beside the slow sources,
    /// and at last in their place, unless it is our own link that is slow.
    async fn round(&self, wanted: &Mutex<Wanted>) -> Result<(), NetError> {
        let requests = if self.checkpoint().is_on_the_web() { PARALLEL_REQUESTS } else { 0 };
        let mut downloads: FuturesUnordered<_> = (0..requests).map(|_| self.download(wanted)).collect();
        let (mut untried, roster) = (VecDeque::<Contact>::new(), &Mutex::new(Roster::default()));
        let (mut survey, mut calls) = (FuturesUnordered::new(), FuturesUnordered::new());
        let mut pace = Pace::new(self.node.bandwidth.as_ref().map(|_| self.node.link.down_mbit));
        let (mut surveyed, mut checked) = (None::<Instant>, Instant::now());
        let mut bytes = lock(wanted).bytes;
        lock(wanted).carried_bytes = 0;
        lock(wanted).is_link_full = false;
        while lock(wanted).lacking().next().is_some() {
            let first = if downloads.is_empty() { SOURCES } else { 0 };
            let width = (first + pace.extra()).min(MOST_SOURCES);
            if width > 0 && surveyed.is_none() {
                surveyed = Some(Instant::now());
                let mut parts: Vec<Part> = lock(wanted).lacking().map(|chunk| chunk.part).collect();
                parts.dedup();
                survey.push(self.sources(parts));
            }
            while calls.len() < width
                && let Some(source) = untried.pop_front()
            {
                if let Some(hang_up) = lock(roster).call(source.id, Instant::now()) {
                    calls.push(
                        async move { (self.fetch_from(&source, wanted, roster, hang_up).await, source) },
                    );
                }
            }
            if downloads.is_empty() && survey.is_empty() && calls.is_empty() {
                break;
            }
            tokio::select! {
                Some(ended) = downloads.next() => ended?,
                Some(sources) = survey.next() => {
                    untried = sources?.into();
                    lock(roster).on_survey();
                }
                Some((may_give_more, source)) = calls.next() => {
                    lock(roster).on_ended(source.id);
                    untried.extend(may_give_more?.then_some(source));
                }
                () = sleep(OVERDUE.saturating_sub(checked.elapsed())) => {
                    let before = std::mem::replace(&mut bytes, lock(wanted).bytes);
                    checked = Instant::now();
                    // A survey that is slow to end says nothing of the sources.
                    if downloads.is_empty() && calls.is_empty() {
                        continue;
                    }
                    let carried = std::mem::take(&mut lock(wanted).carried_bytes);
                    match pace.review(Period { bytes: carried, has_chunk: bytes != before, calls: calls.len() }) {
                        Some(Change::Widen) => {
                            lock(roster).make_way_for(untried.len(), checked);
                            surveyed.take_if(|at| untried.is_empty() && survey.is_empty() && at.elapsed() > SURVEY_EVERY);
                        }
                        Some(Change::Narrow { kept }) => lock(roster).narrow(first + kept, first + pace.extra()),
                        None => {}
                    }
                    lock(wanted).is_link_full = pace.is_full();
                }
            }
        }
        Ok(())
    }

    fn take_stock(&self, parts: Vec<Part>) -> Wanted {
        let (checkpoint, mut chunks) = (self.checkpoint(), VecDeque::new());
        checkpoint.reserve(&parts);
        for part in parts {
            let lacking = checkpoint.lacking(part);
            if !lacking.is_empty() && checkpoint.has_begun(part) {
                self.tell(FetchEvent::Incomplete(part));
            }
            chunks.extend(lacking);
        }
        let total_bytes =
            chunks.iter().filter_map(|&chunk| checkpoint.chunk_bytes(chunk)).sum::<usize>() as u64;
        if total_bytes > 0 {
            self.tell(FetchEvent::Progress { bytes: 0, total_bytes });
        }
        Wanted::new(chunks, total_bytes)
    }

    /// Holders of what is wanted come first, which spares the founder. Any other node may have it too,
    /// in a whole file or from an earlier span; most likely one that was given the model to seed it.
    async fn sources(&self, parts: Vec<Part>) -> Result<Vec<Contact>, NetError> {
        let node = self.ways.of(&self.node);
        let scout = Client::start(NodeOptions { identity: Identity::random(), ..node.clone() })?;
        let mut adverts = scout.survey().await;
        let holds = |advert: &Advert| {
            let held = self.checkpoint().parts_for(advert.span.start..advert.span.end);
            !advert.state.is_loading() && held.iter().any(|part| parts.contains(part))
        };
        adverts.shuffle(&mut rand::rng());
        adverts.sort_by_cached_key(|advert| (!holds(advert), !advert.span.is_empty()));
        let (likeliest, others) = adverts.split_at(LIKELIEST_TRIED.min(adverts.len()));
        let mut sources: Vec<_> = likeliest.iter().map(|advert| advert.contact.clone()).collect();
        let others = others.sample(&mut rand::rng(), OTHERS_TRIED).map(|advert| &advert.contact);
        for contact in node.join.iter().map(|address| &address.0).chain(others) {
            if !sources.contains(contact) {
                sources.push(contact.clone());
            }
        }
        sources.retain(|source| source.id != self.node.identity.id());
        Ok(sources)
    }

    /// Takes chunks from the web server until it fails, or none is wanted. Only our own disk's failing is an error.
    async fn download(&self, wanted: &Mutex<Wanted>) -> Result<(), NetError> {
        loop {
            let Some(chunk) = next_chunk(wanted, &[]).await else { return Ok(()) };
            match self.off_thread(move |fetcher| fetcher.checkpoint().download_chunk(chunk)).await? {
                Ok(bytes) => {
                    if let Some(bandwidth) = &self.node.bandwidth {
                        bandwidth.pay_for_download(bytes.len()).await;
                    }
                    self.keep(chunk, bytes, wanted).await?;
                }
                Err(error) => {
                    tracing::warn!("{error}");
                    lock(wanted).give_back(chunk);
                    return Ok(());
                }
            }
        }
    }

    /// Takes chunks from one node until it fails, has no more that are wanted, or is to make way for another.
    /// Says whether it was only not needed. Only our own disk's failing is an error.
    async fn fetch_from(
        &self,
        source: &Contact,
        wanted: &Mutex<Wanted>,
        roster: &Mutex<Roster>,
        mut hang_up: HangUp,
    ) -> Result<bool, NetError> {
        let (mut pipeline, mut lacks) = (Pipeline::default(), Vec::new());
        let node = self.ways.of(&self.node);
        loop {
            let take = |_| lock(wanted).take(&lacks, Instant::now());
            let is_surplus = || lock(roster).is_surplus(source.id);
            let room = if is_surplus() { 0 } else { pipeline.room() };
            let mut more: Vec<Chunk> = (0..room).map_while(take).collect();
            if more.is_empty() && pipeline.asked.is_empty() {
                if is_surplus() {
                    return Ok(true);
                }
                let idle_since = Instant::now();
                let next = tokio::select! {
                    next = next_chunk(wanted, &lacks) => next,
                    _ = &mut hang_up => return Ok(is_surplus()),
                };
                let Some(chunk) = next else { return Ok(false) };
                // The giver hangs up on one who asks nothing.
                pipeline.call.take_if(|_| idle_since.elapsed() > PATIENCE / 2);
                more.push(chunk);
            }
            pipeline.asked.extend(&more);
            let answer = tokio::select! {
                answer = pipeline.exchange(more, source, &node, wanted) => answer,
                _ = &mut hang_up => Err(io::ErrorKind::TimedOut.into()),
            };
            let chunk = pipeline.asked.pop_front().expect("something was asked");
            let is_outrun = answer.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::Interrupted);
            let kept = match answer {
                Ok(bytes) if bytes.is_empty() => {
                    lacks.push(chunk.part);
                    lock(wanted).give_back(chunk);
                    continue;
                }
                Ok(bytes) => self.keep(chunk, bytes, wanted).await?,
                Err(_) => false,
            };
            if !kept {
                let is_sound = is_outrun || is_surplus();
                if !is_sound {
                    tracing::info!("{} failed to give a chunk of {}", peer_name(source.id), chunk.part);
                }
                pipeline.asked.into_iter().chain([chunk]).for_each(|chunk| lock(wanted).give_back(chunk));
                return Ok(is_sound);
            }
            pipeline.arrivals.push_back(Instant::now());
            lock(roster).on_chunk(source.id, Instant::now());
        }
    }

    /// False if these are not the chunk's bytes.
    async fn keep(&self, chunk: Chunk, bytes: Vec<u8>, wanted: &Mutex<Wanted>) -> Result<bool, NetError> {
        let length = bytes.len() as u64;
        match self.write(chunk, Arc::new(bytes)).await {
            Err(NetError::Model(ModelError::WrongChunk { .. })) => return Ok(false),
            written => written?,
        }
        let wanted = &mut lock(wanted);
        if wanted.arrived(chunk, length) {
            self.tell(FetchEvent::Progress { bytes: wanted.bytes, total_bytes: wanted.total_bytes });
        }
        Ok(true)
    }

    async fn write(&self, chunk: Chunk, bytes: Arc<Vec<u8>>) -> Result<(), NetError> {
        let attempt = || {
            let bytes = bytes.clone();
            self.off_thread(move |fetcher| fetcher.checkpoint().write_chunk(chunk, &bytes))
        };
        let span = match (attempt().await?, &self.making_room_for) {
            (Err(error), Some(span)) if is_full(&error) => span.lock().await,
            (written, _) => return Ok(written?),
        };
        loop {
            // Room may have been made for another chunk meanwhile.
            let source = match attempt().await? {
                Err(error) if is_full(&error) => Box::new(error),
                written => return Ok(written?),
            };
            match self.make_room_for(*span).await? {
                Room::Made => sleep(READERS_GRACE).await,
                Room::Lacking { kept } => {
                    let others_bytes = self.off_thread(|fetcher| fetcher.checkpoint().others_bytes()).await?;
                    return Err(NetError::NoRoom { span: *span, kept, others_bytes, source });
                }
            }
        }
    }

    async fn off_thread<T: Send + 'static>(
        &self,
        work: impl FnOnce(Fetcher) -> T + Send + 'static,
    ) -> Result<T, NetError> {
        let fetcher = self.clone();
        spawn_blocking(move || work(fetcher)).await.map_err(|_| NetError::Stopped)
    }

    fn checkpoint(&self) -> &Checkpoint {
        self.node.model.checkpoint().expect("only a checkpoint has a fetcher")
    }

    fn tell(&self, event: FetchEvent) {
        if let Some(listener) = &self.node.fetches {
            let _ = listener.try_send(event);
        }
    }
}

impl Pipeline {
    /// How many more chunks to ask for now.
    fn room(&mut self) -> usize {
        self.arrivals.retain(|arrival| arrival.elapsed() < WORK_AHEAD);
        (self.arrivals.len() + 2).min(MOST_AHEAD).saturating_sub(self.asked.len())
    }

    /// Asks for `more`, and then reads the answer to the oldest request.
    async fn exchange(
        &mut self,
        more: Vec<Chunk>,
        source: &Contact,
        node: &NodeOptions,
        wanted: &Mutex<Wanted>,
    ) -> io::Result<Vec<u8>> {
        let call = match &mut self.call {
            Some(call) => call,
            none => none.insert(ways::call(source, node).await?),
        };
        for chunk in more {
            send(call.stream(), &Ask::Chunk(chunk)).await?;
        }
        let chunk = self.asked[0];
        read_while(call.stream(), CHUNK_BYTES, |piece, so_far| lock(wanted).on_piece(chunk, piece, so_far))
            .await
    }
}

/// A chunk for a source that has nothing to do. `None` once only parts that it `lacks` are wanted.
async fn next_chunk(wanted: &Mutex<Wanted>, lacks: &[Part]) -> Option<Chunk> {
    loop {
        {
            let (mut wanted, now) = (lock(wanted), Instant::now());
            wanted.lacking().find(|chunk| !lacks.contains(&chunk.part))?;
            if let Some(chunk) = wanted.take(lacks, now).or_else(|| wanted.take_overdue(lacks, now)) {
                return Some(chunk);
            }
        }
        sleep(LOOK_AGAIN_AFTER).await;
    }
}

fn is_full(error: &ModelError) -> bool {
    matches!(error, ModelError::Write { source, .. } if matches!(source.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded))
}

/// Whether a sync was refused as by a folder that can only be read.
fn is_read_only(error: &ModelError) -> bool {
    use io::ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem, Unsupported};
    matches!(error, ModelError::Write { source, .. } if matches!(source.kind(), InvalidInput | PermissionDenied | ReadOnlyFilesystem | Unsupported))
}

fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().expect("a fetch does not outlive a panic in it")
}
