//! A founder that starts before its network may have addresses all the same, such as a bridge's for containers. The one
//! that leads out is known only when the machine gets a default route, which may come after the address.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

const LOOK_EVERY: Duration = Duration::from_millis(500);

/// Waits for a default route.
pub struct LateRoute {
    /// Where the peer has begun to listen meanwhile.
    addresses: Vec<SocketAddr>,
    due: Instant,
}

impl LateRoute {
    /// `None` if the machine has such a route already, for addresses like this one.
    pub fn awaited(announced: SocketAddr) -> Option<LateRoute> {
        outward_ip(announced).is_none().then(|| LateRoute { addresses: vec![announced], due: Instant::now() })
    }

    pub fn on_new_address(&mut self, at: SocketAddr) {
        if !self.addresses.contains(&at) {
            self.addresses.push(at);
        }
    }

    /// The address that the route leaves by, once there is one.
    pub fn look(&mut self) -> Option<SocketAddr> {
        let now = Instant::now();
        if now < self.due {
            return None;
        }
        self.due = now + LOOK_EVERY;
        let ip = outward_ip(self.addresses[0])?;
        self.addresses.iter().copied().find(|at| at.ip() == ip)
    }
}

/// It looks up the route to an address that is reserved for documentation, and sends nothing.
fn outward_ip(like: SocketAddr) -> Option<IpAddr> {
    let (any, far): (IpAddr, IpAddr) = match like {
        SocketAddr::V4(_) => (Ipv4Addr::UNSPECIFIED.into(), [192, 0, 2, 1].into()),
        SocketAddr::V6(_) => (Ipv6Addr::UNSPECIFIED.into(), [0x2001, 0xdb8, 0, 0, 0, 0, 0, 1].into()),
    };
    let socket = UdpSocket::bind((any, 0)).ok()?;
    let own = socket.connect((far, 9)).and_then(|()| socket.local_addr()).ok()?.ip();
    Some(own).filter(|&ip| super::scope(ip) == super::Scope::Network)
}
