//! What passes over a stream of weights.

use std::io;
use std::time::{Duration, Instant};

use futures::{AsyncReadExt, AsyncWriteExt};
use libp2p::{Stream, StreamProtocol};
use relay_model::{Chunk, Part};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

/// The name that the stream is negotiated by.
pub const WEIGHTS_PROTOCOL: StreamProtocol = StreamProtocol::new("/relay-chain/weights/1");

/// How much is sent at a time. A step waits behind one piece at most, when bandwidth is limited.
pub const PIECE_BYTES: usize = 8 << 10;

/// A node that takes longer over one piece is given up.
pub const PATIENCE: Duration = Duration::from_secs(10);

/// In the place of a length, it says that the giver is still waiting for its web server or its disk.
pub const NOT_YET: u32 = u32::MAX;

/// A chunk takes nearly so long from the slowest web server that is of any use.
const LONGEST_WAIT: Duration = Duration::from_secs(600);

#[derive(Serialize, Deserialize)]
pub enum Ask {
    Manifest,
    Chunk(Chunk),
    /// The chunk's hash under `key`, from a node that is not about to delete it.
    Proof {
        chunk: Chunk,
        key: [u8; 32],
    },
    /// The [`Place`] of its copy of `part`. An earlier release hangs up.
    Place {
        part: Part,
        key: [u8; 32],
    },
}

#[derive(Default, Serialize, Deserialize)]
pub struct Place {
    /// A hash under the asker's key, which is the same for nodes that share a store.
    pub mark: [u8; 32],
    /// Whether it is in the model's own files, which no node deletes.
    pub is_original: bool,
}

pub async fn ask(stream: &mut Stream, ask: &Ask, most_bytes: usize) -> io::Result<Vec<u8>> {
    send(stream, ask).await?;
    read(stream, most_bytes).await
}

pub async fn send(stream: &mut Stream, ask: &Ask) -> io::Result<()> {
    write(stream, &framed(&postcard::to_stdvec(ask).map_err(io::Error::other)?)).await
}

pub fn framed(bytes: &[u8]) -> Vec<u8> {
    [&(bytes.len() as u32).to_le_bytes(), bytes].concat()
}

pub async fn write(stream: &mut Stream, bytes: &[u8]) -> io::Result<()> {
    timeout(PATIENCE, stream.write_all(bytes)).await??;
    timeout(PATIENCE, stream.flush()).await?
}

pub async fn read(stream: &mut Stream, most_bytes: usize) -> io::Result<Vec<u8>> {
    let length = read_length(stream).await?;
    read_bytes(stream, length as usize, most_bytes, |_, _| true).await
}

/// As [`read`], for an answer that may begin with [`NOT_YET`].
pub async fn read_when_ready(stream: &mut Stream, most_bytes: usize) -> io::Result<Vec<u8>> {
    read_while(stream, most_bytes, |_, _| true).await
}

/// The same, until `is_wanted` says no. That is told of each piece's bytes, and of all so far.
pub async fn read_while(
    stream: &mut Stream,
    most_bytes: usize,
    is_wanted: impl FnMut(usize, usize) -> bool,
) -> io::Result<Vec<u8>> {
    let (began, mut length) = (Instant::now(), NOT_YET);
    while length == NOT_YET && began.elapsed() < LONGEST_WAIT {
        length = read_length(stream).await?;
    }
    read_bytes(stream, length as usize, most_bytes, is_wanted).await
}

async fn read_length(stream: &mut Stream) -> io::Result<u32> {
    let mut length = [0; 4];
    timeout(PATIENCE, stream.read_exact(&mut length)).await??;
    Ok(u32::from_le_bytes(length))
}

async fn read_bytes(
    stream: &mut Stream,
    length: usize,
    most_bytes: usize,
    mut is_wanted: impl FnMut(usize, usize) -> bool,
) -> io::Result<Vec<u8>> {
    if length > most_bytes {
        return Err(io::Error::new(io::ErrorKind::InvalidData, format!("{length} bytes are too many")));
    }
    let mut bytes = vec![0; length];
    for (index, piece) in bytes.chunks_mut(PIECE_BYTES).enumerate() {
        timeout(PATIENCE, stream.read_exact(piece)).await??;
        let so_far = index * PIECE_BYTES + piece.len();
        if !is_wanted(piece.len(), so_far) && so_far < length {
            return Err(io::ErrorKind::Interrupted.into());
        }
    }
    Ok(bytes)
}
