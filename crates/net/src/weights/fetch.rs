//! Brings the parts that this machine lacks from those that have them.

use std::collections::VecDeque;
use std::io;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use rand::seq::SliceRandom;
use relay_model::{CHUNK_BYTES, Checkpoint, Chunk, ModelError, Part};
use relay_protocol::{Advert, Contact, PeerState, Span};
use tokio::task::spawn_blocking;

use super::{Ask, WEIGHTS_PROTOCOL, ask};
use crate::introduction::Call;
use crate::{Client, Identity, JoinAddress, NetError, NodeOptions, peer_name};

/// How many nodes are fetched from at once. Homes download several times faster than they upload.
const SOURCES: usize = 4;

/// How many peers are tried in one round, beside those that the node joined by.
const MOST_TRIED: usize = 48;

/// The wait after a fruitless round grows by this each time, up to ten times as long.
const RETRY_AFTER: Duration = Duration::from_millis(500);

/// A client has a user waiting, and gives up after so many fruitless rounds. A peer never does.
const CLIENT_ROUNDS: u32 = 3;

/// How a fetch is going.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum FetchEvent {
    /// Some of this part is on disk, but the rest is missing or damaged.
    Incomplete(Part),
    /// So many of the bytes that were lacking have come. The fetch is over when all have.
    #[allow(missing_docs, reason = "the variant's text explains them")]
    Progress { bytes: u64, total_bytes: u64 },
    /// Nobody who could be reached has this part.
    Waiting(Part),
}

/// Fetches what a client needs, if it is not on this machine, and loads it: the embedding, head and tokenizer.
pub async fn fetch_ends(options: &NodeOptions) -> Result<(), NetError> {
    if let Some(fetcher) = Fetcher::new(options, None) {
        fetcher.fetch(vec![Part::Ends], CLIENT_ROUNDS).await?;
    }
    Ok(options.model.load_ends()?)
}

#[derive(Clone)]
pub struct Fetcher(NodeOptions);

/// The chunks that no source is working on.
struct Wanted {
    chunks: VecDeque<Chunk>,
    bytes: u64,
    total_bytes: u64,
}

impl Fetcher {
    /// `None` for a model that this machine has all of.
    pub fn new(options: &NodeOptions, also_ask: Option<JoinAddress>) -> Option<Fetcher> {
        let mut options = options.model.checkpoint()?.is_fetched().then(|| options.clone())?;
        options.join.extend(also_ask);
        Some(Fetcher(options))
    }

    /// Ends once all that a holder of `span` needs is on disk and undamaged.
    pub async fn fetch_span(self, span: Span) -> Result<(), NetError> {
        self.fetch(self.checkpoint().parts_for(span.start..span.end), u32::MAX).await
    }

    async fn fetch(&self, parts: Vec<Part>, most_fruitless: u32) -> Result<(), NetError> {
        let wanted = Mutex::new(self.off_thread(|fetcher| fetcher.take_stock(parts)).await?);
        let mut fruitless = 0;
        loop {
            let Some(&Chunk { part, .. }) = lock(&wanted).chunks.front() else { return Ok(()) };
            if fruitless == most_fruitless {
                return Err(NetError::NoWeights(part));
            }
            if fruitless == 2 {
                self.tell(FetchEvent::Waiting(part));
            }
            tokio::time::sleep(RETRY_AFTER * fruitless.min(10)).await;

            let before = lock(&wanted).bytes;
            let sources = stream::iter(self.sources(&wanted).await?).map(Ok);
            sources.try_for_each_concurrent(SOURCES, |source| self.fetch_from(source, &wanted)).await?;
            fruitless = if lock(&wanted).bytes == before { fruitless + 1 } else { 0 };
        }
    }

    fn take_stock(&self, parts: Vec<Part>) -> Wanted {
        let (checkpoint, mut chunks) = (self.checkpoint(), VecDeque::new());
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
        Wanted { chunks, bytes: 0, total_bytes }
    }

    /// Holders of what is wanted come first, which spares the founder. Any other node may have it too,
    /// in a whole file or from an earlier span; most likely one that was given the model to seed it.
    async fn sources(&self, wanted: &Mutex<Wanted>) -> Result<Vec<Contact>, NetError> {
        let scout = Client::start(NodeOptions { identity: Identity::random(), ..self.0.clone() })?;
        let mut adverts = scout.survey().await;
        let mut parts: Vec<Part> = lock(wanted).chunks.iter().map(|chunk| chunk.part).collect();
        parts.dedup();
        let holds = |advert: &Advert| {
            let held = self.checkpoint().parts_for(advert.span.start..advert.span.end);
            advert.state != PeerState::Loading && held.iter().any(|part| parts.contains(part))
        };
        adverts.shuffle(&mut rand::rng());
        adverts.sort_by_cached_key(|advert| (!holds(advert), !advert.span.is_empty()));
        let mut sources: Vec<_> =
            adverts.iter().take(MOST_TRIED).map(|advert| advert.contact.clone()).collect();
        for address in &self.0.join {
            if !sources.contains(&address.0) {
                sources.push(address.0.clone());
            }
        }
        sources.retain(|source| source.id != self.0.identity.id());
        Ok(sources)
    }

    /// Takes chunks from one node until it fails, or has no more that are wanted. Only our own disk's
    /// failing is an error.
    async fn fetch_from(&self, source: Contact, wanted: &Mutex<Wanted>) -> Result<(), NetError> {
        let (mut call, mut lacks) = (None, Vec::new());
        loop {
            let Some(chunk) = lock(wanted).take(&lacks) else { return Ok(()) };
            let kept = match self.ask_for(chunk, &source, &mut call).await {
                Ok(bytes) if bytes.is_empty() => {
                    lacks.push(chunk.part);
                    lock(wanted).chunks.push_back(chunk);
                    continue;
                }
                Ok(bytes) => self.keep(chunk, bytes, wanted).await?,
                Err(_) => false,
            };
            if !kept {
                tracing::info!("{} failed to give a chunk of {}", peer_name(source.id), chunk.part);
                lock(wanted).chunks.push_back(chunk);
                return Ok(());
            }
        }
    }

    async fn ask_for(&self, chunk: Chunk, source: &Contact, call: &mut Option<Call>) -> io::Result<Vec<u8>> {
        let call = match call {
            Some(call) => call,
            None => call.insert(Call::make(source, WEIGHTS_PROTOCOL, self.0.key, self.0.edge.clone()).await?),
        };
        ask(call.stream(), &Ask::Chunk(chunk), CHUNK_BYTES).await
    }

    /// False if these are not the chunk's bytes.
    async fn keep(&self, chunk: Chunk, bytes: Vec<u8>, wanted: &Mutex<Wanted>) -> Result<bool, NetError> {
        let length = bytes.len() as u64;
        match self.off_thread(move |fetcher| fetcher.checkpoint().write_chunk(chunk, &bytes)).await? {
            Err(ModelError::WrongChunk { .. }) => return Ok(false),
            written => written?,
        }
        let wanted = &mut lock(wanted);
        wanted.bytes += length;
        self.tell(FetchEvent::Progress { bytes: wanted.bytes, total_bytes: wanted.total_bytes });
        Ok(true)
    }

    async fn off_thread<T: Send + 'static>(
        &self,
        work: impl FnOnce(Fetcher) -> T + Send + 'static,
    ) -> Result<T, NetError> {
        let fetcher = self.clone();
        spawn_blocking(move || work(fetcher)).await.map_err(|_| NetError::Stopped)
    }

    fn checkpoint(&self) -> &Checkpoint {
        self.0.model.checkpoint().expect("only a checkpoint has a fetcher")
    }

    fn tell(&self, event: FetchEvent) {
        if let Some(listener) = &self.0.fetches {
            let _ = listener.try_send(event);
        }
    }
}

impl Wanted {
    fn take(&mut self, except: &[Part]) -> Option<Chunk> {
        self.chunks.remove(self.chunks.iter().position(|chunk| !except.contains(&chunk.part))?)
    }
}

fn lock(wanted: &Mutex<Wanted>) -> MutexGuard<'_, Wanted> {
    wanted.lock().expect("a fetch does not outlive a panic in it")
}
