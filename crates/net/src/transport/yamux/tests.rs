use futures::AsyncWriteExt;
use libp2p::core::muxing::StreamMuxerExt;

use super::*;
use crate::transport::puppet::{Puppet, Sleeper};

#[test]
fn a_flood_of_frames_cannot_keep_the_thread() {
    let (mut socket, (sleeper, waker)) = (Puppet::default(), Sleeper::with_waker());
    let ping = vec![0, 2, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0];
    socket.ends().incoming = vec![ping; 1000].into();
    let libp2p = Waker::noop().clone();
    let mut connection = Connection { session: Session::new(false), is_closing: false, pump: None, libp2p };
    let mut turns = 0;
    while turns == 0 || sleeper.was_woken() {
        assert!(connection.pump(&mut Context::from_waker(&waker), &mut socket).is_pending());
        turns += 1;
        assert!(!socket.ends().written.is_empty(), "it answers meanwhile");
    }
    assert!(turns > 10);
    assert_eq!(socket.ends().written.len(), 12_000);
}

#[tokio::test]
async fn closing_ends_though_the_other_side_never_reads() {
    let socket = Puppet::default();
    socket.ends().is_full = true;
    let mut muxer = Muxer::start(socket, Session::new(true), None);
    let mut stream = poll_fn(|cx| muxer.poll_outbound_unpin(cx)).await.unwrap();
    stream.write_all(b"unheard").await.unwrap();
    let closed = tokio::time::timeout(Duration::from_secs(30), muxer.close()).await.expect("it hangs");
    assert_eq!(closed.unwrap_err().kind(), io::ErrorKind::TimedOut);
}
