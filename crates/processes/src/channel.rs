//! The one stream between the lab and each of its processes, as frames of a length and a body.

use std::future::ready;
use std::io;

use futures::{SinkExt, Stream, StreamExt};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::net::UnixStream;
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use tokio_util::codec::{FramedRead, FramedWrite, LengthDelimitedCodec};

/// Sends without waiting, so that a frozen process holds nobody up. The scenario bounds what can pile up.
pub(super) struct Sender<T> {
    queue: mpsc::UnboundedSender<T>,
    writer: JoinHandle<()>,
}

impl<T> Sender<T> {
    /// Drops the message if the other end has died, which the receiving half reports.
    pub(super) fn send(&self, message: T) {
        self.queue.send(message).ok();
    }

    /// Returns once all has been written.
    pub(super) async fn close(self) {
        drop(self.queue);
        self.writer.await.ok();
    }
}

/// Splits `socket` into a sender, and a stream that ends when the other side does.
pub(super) fn open<Out, In>(
    socket: std::os::unix::net::UnixStream,
) -> io::Result<(Sender<Out>, impl Stream<Item = In> + Unpin + Send + use<Out, In>)>
where
    Out: Serialize + Send + 'static,
    In: DeserializeOwned + Send,
{
    socket.set_nonblocking(true)?;
    let (read, write) = tokio::io::split(UnixStream::from_std(socket)?);
    let (queue, mut queued) = mpsc::unbounded_channel::<Out>();
    let writer = tokio::spawn(async move {
        let mut frames = FramedWrite::new(write, LengthDelimitedCodec::new());
        while let Some(message) = queued.recv().await {
            let frame = postcard::to_stdvec(&message).expect("plain data serialises");
            if frames.send(frame.as_slice()).await.is_err() {
                break;
            }
        }
    });
    let frames = FramedRead::new(read, LengthDelimitedCodec::new());
    // A process that is killed may leave half a frame, which is an end like any other.
    let messages = frames.scan((), |(), frame| {
        ready(frame.ok().map(|frame| postcard::from_bytes(&frame).expect("both ends are one binary")))
    });
    Ok((Sender { queue, writer }, messages))
}
