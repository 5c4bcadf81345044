//! Follows a host name that was given to `--announce`. Others are told only its address, which may change.

use std::net::SocketAddr;
use std::time::Duration;

use tokio::sync::oneshot;

use crate::flags::{Sockets, sockets};

const LOOK_UP_EVERY: Duration = Duration::from_secs(5);

/// Gives each new address of `text`, which was `announced`, to the [peer's `mover`](relay_net::Peer::mover).
pub async fn follow(text: String, mut announced: SocketAddr, mover: impl Fn(SocketAddr)) {
    let mut candidate = None;
    while text.parse::<SocketAddr>().is_err() {
        tokio::time::sleep(LOOK_UP_EVERY).await;
        let Some(found) = look_up(text.clone()).await else { continue };
        let mut usable = Vec::from_iter(found.all.into_iter().filter(|at| can_replace(*at, announced)));
        if usable.contains(&announced) {
            usable.clear();
        }
        // A move breaks every connection, so a name that has another address at each lookup is not followed.
        match candidate.take().filter(|last| usable.contains(last)) {
            Some(new) => {
                announced = new;
                mover(new);
            }
            None => candidate = usable.first().copied(),
        }
    }
}

/// Services for dynamic names give loopback or zeros for a host that they take to be off.
fn can_replace(new: SocketAddr, old: SocketAddr) -> bool {
    new.is_ipv6() == old.is_ipv6() && !new.ip().is_unspecified() && !new.ip().is_loopback()
}

/// On a thread of its own, since the runtime would wait for a silent name server before it lets the process end.
async fn look_up(text: String) -> Option<Sockets> {
    let (answer, answered) = oneshot::channel();
    std::thread::Builder::new().spawn(move || answer.send(sockets(&text))).ok()?;
    answered.await.ok()?.ok()
}
