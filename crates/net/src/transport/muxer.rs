//! Standard yamux, driven by a small task of its own.
//!
//! Left to libp2p, each frame would wake the connection's whole task, which polls every protocol's handler
//! and the muxer twice. This way that task wakes only for a new stream, or for the end.

use std::collections::VecDeque;
use std::future::{Ready, poll_fn, ready};
use std::io;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};

use futures::{AsyncRead, AsyncWrite};
use libp2p::core::muxing::{StreamMuxer, StreamMuxerEvent, StreamMuxerExt};
use libp2p::core::upgrade::{InboundConnectionUpgrade, OutboundConnectionUpgrade, UpgradeInfo};
use libp2p::yamux;

use super::cork::Corked;
use crate::{Edge, Substream};

/// New streams beyond so many that libp2p has yet to take are reset.
const MOST_INBOUND: usize = 256;

pub trait Socket: AsyncRead + AsyncWrite + Send + Unpin + 'static {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin + 'static> Socket for T {}

#[derive(Clone)]
pub struct Yamux(pub Option<Arc<dyn Edge>>);

impl UpgradeInfo for Yamux {
    type Info = <yamux::Config as UpgradeInfo>::Info;
    type InfoIter = <yamux::Config as UpgradeInfo>::InfoIter;

    fn protocol_info(&self) -> Self::InfoIter {
        yamux::Config::default().protocol_info()
    }
}

impl<S: Socket> InboundConnectionUpgrade<S> for Yamux {
    type Output = Muxer<S>;
    type Error = io::Error;
    type Future = Ready<io::Result<Muxer<S>>>;

    fn upgrade_inbound(self, socket: S, info: Self::Info) -> Self::Future {
        let yamux = yamux::Config::default().upgrade_inbound(Corked::new(socket), info).into_inner();
        ready(yamux.map(|yamux| Muxer::start(yamux, self.0)))
    }
}

impl<S: Socket> OutboundConnectionUpgrade<S> for Yamux {
    type Output = Muxer<S>;
    type Error = io::Error;
    type Future = Ready<io::Result<Muxer<S>>>;

    fn upgrade_outbound(self, socket: S, info: Self::Info) -> Self::Future {
        let yamux = yamux::Config::default().upgrade_outbound(Corked::new(socket), info).into_inner();
        ready(yamux.map(|yamux| Muxer::start(yamux, self.0)))
    }
}

pub struct Muxer<S> {
    pump: Arc<Mutex<Pump<S>>>,
    edge: Option<Arc<dyn Edge>>,
}

struct Pump<S> {
    yamux: yamux::Muxer<Corked<S>>,
    inbound: VecDeque<yamux::Stream>,
    /// Set once the connection has failed or is being closed.
    ended: Option<io::ErrorKind>,
    own_task: Waker,
    libp2p_task: Waker,
}

impl<S: Socket> Muxer<S> {
    fn start(yamux: yamux::Muxer<Corked<S>>, edge: Option<Arc<dyn Edge>>) -> Muxer<S> {
        let (own_task, libp2p_task) = (Waker::noop().clone(), Waker::noop().clone());
        let pump = Arc::new(Mutex::new(Pump {
            yamux,
            inbound: VecDeque::new(),
            ended: None,
            own_task,
            libp2p_task,
        }));
        let weak = Arc::downgrade(&pump);
        tokio::spawn(poll_fn(move |cx| weak.upgrade().map_or(Poll::Ready(()), |pump| lock(&pump).poll(cx))));
        Muxer { pump, edge }
    }

    fn wrap(&self, stream: yamux::Stream) -> Substream {
        let stream = Substream::new(stream);
        match &self.edge {
            Some(edge) => edge.wrap(stream),
            None => stream,
        }
    }
}

impl<S: Socket> Pump<S> {
    fn poll(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        self.own_task.clone_from(cx.waker());
        while self.ended.is_none() {
            match std::task::ready!(self.yamux.poll_inbound_unpin(cx)) {
                Ok(stream) if self.inbound.len() < MOST_INBOUND => self.inbound.push_back(stream),
                Ok(_) => {}
                Err(error) => self.ended = Some(io::Error::from(error).kind()),
            }
            self.libp2p_task.wake_by_ref();
        }
        Poll::Ready(())
    }
}

impl<S> Drop for Pump<S> {
    fn drop(&mut self) {
        self.own_task.wake_by_ref();
    }
}

impl<S: Socket> StreamMuxer for Muxer<S> {
    type Substream = Substream;
    type Error = io::Error;

    fn poll_inbound(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<Substream>> {
        let pump = &mut *lock(&self.pump);
        pump.libp2p_task.clone_from(cx.waker());
        pump.inbound.pop_front().map_or(Poll::Pending, |stream| Poll::Ready(Ok(self.wrap(stream))))
    }

    fn poll_outbound(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<Substream>> {
        let pump = &mut *lock(&self.pump);
        // Yamux watches a new stream only from its next poll on.
        pump.own_task.wake_by_ref();
        pump.yamux.poll_outbound_unpin(cx).map(|stream| Ok(self.wrap(stream?)))
    }

    fn poll_close(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let pump = &mut *lock(&self.pump);
        pump.ended = Some(io::ErrorKind::ConnectionAborted);
        pump.yamux.poll_close_unpin(cx).map_err(io::Error::from)
    }

    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<StreamMuxerEvent>> {
        let pump = &mut *lock(&self.pump);
        pump.libp2p_task.clone_from(cx.waker());
        pump.ended.map_or(Poll::Pending, |why| Poll::Ready(Err(why.into())))
    }
}

fn lock<S>(pump: &Mutex<Pump<S>>) -> MutexGuard<'_, Pump<S>> {
    pump.lock().expect("a connection does not outlive a panic in it")
}
