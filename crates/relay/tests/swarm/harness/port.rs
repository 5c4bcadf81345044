//! A port that a test can free and bind again.

use std::net::{Ipv4Addr, SocketAddr, TcpStream, UdpSocket};
use std::ops::Range;

/// Below the ports that any system hands out to those who ask for a free one, or who dial, and apart from the lab's.
const PORTS: Range<u16> = 12000..13000;

/// A TCP port on loopback that nobody else takes while this lives, whether or not anything listens on it.
pub struct Port {
    pub socket: SocketAddr,
    /// The UDP port of the same number. Holding it keeps all other tests off, in other processes too.
    _claim: UdpSocket,
}

impl Port {
    pub fn reserve() -> Port {
        let claim = |number| {
            let socket = SocketAddr::from((Ipv4Addr::LOCALHOST, number));
            let port = Port { socket, _claim: UdpSocket::bind(socket).ok()? };
            // Binding it to see whether it is free would let a child that another test is just starting inherit it.
            TcpStream::connect(socket).is_err().then_some(port)
        };
        PORTS.into_iter().find_map(claim).expect("a port is free")
    }
}

#[test]
fn a_reserved_port_is_free_and_is_given_to_nobody_else() {
    let [first, second] = [(); 2].map(|()| Port::reserve());
    assert_ne!(first.socket, second.socket);
    assert!(TcpStream::connect(first.socket).is_err());
    let any = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    assert!(
        any.local_addr().unwrap().port() >= PORTS.end,
        "this system hands out ports among the reserved ones"
    );
}
