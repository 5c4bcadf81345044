//! The socket of multicast DNS, on every IPv4 network that this machine is on.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use if_addrs::{IfAddr, Ifv4Addr};
use socket2::{Domain, SockRef, Socket, Type};

const GROUP: Ipv4Addr = Ipv4Addr::new(224, 0, 0, 251);
const PORT: u16 = 5353;
/// By RFC 6762.
const MOST_PACKET_BYTES: usize = 9000;
/// How long [`Multicast::receive`] blocks.
const WAIT: Duration = Duration::from_millis(250);
/// A laptop comes to other networks.
const LIST_LINKS_EVERY: Duration = Duration::from_secs(5);

pub struct Multicast {
    socket: UdpSocket,
    links: Vec<Ifv4Addr>,
    listed: Instant,
    packet: Box<[u8]>,
}

impl Multicast {
    /// The port is shared with the system's own responder, and with other nodes.
    pub fn open() -> io::Result<Multicast> {
        let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
        socket.set_reuse_address(true)?;
        #[cfg(unix)]
        socket.set_reuse_port(true)?;
        socket.set_multicast_ttl_v4(255)?;
        socket.set_read_timeout(Some(WAIT))?;
        socket.bind(&SocketAddr::from((Ipv4Addr::UNSPECIFIED, PORT)).into())?;
        let (socket, packet) = (socket.into(), vec![0; MOST_PACKET_BYTES].into());
        let mut multicast = Multicast { socket, links: Vec::new(), listed: Instant::now(), packet };
        multicast.list_links();
        Ok(multicast)
    }

    /// This machine's address on each link.
    pub fn own_ips(&self) -> impl Iterator<Item = Ipv4Addr> {
        self.links.iter().map(|link| link.ip)
    }

    /// To all on the link on which this machine is `own_ip`. A link that is down is no error.
    pub fn send(&self, own_ip: Ipv4Addr, packet: &[u8]) {
        let on_link = SockRef::from(&self.socket).set_multicast_if_v4(&own_ip);
        let _ = on_link.and_then(|()| self.socket.send_to(packet, (GROUP, PORT)));
    }

    /// A packet from a neighbour of `own_ip`, or of any address of this machine if that is unspecified, and that address.
    /// `None` if none came for a moment, or one from elsewhere.
    pub fn receive(&mut self, own_ip: IpAddr) -> Option<(&[u8], Ipv4Addr)> {
        if self.listed.elapsed() >= LIST_LINKS_EVERY {
            self.list_links();
        }
        let (length, sender) = self.socket.recv_from(&mut self.packet).ok()?;
        let IpAddr::V4(sender) = sender.ip() else { return None };
        let mut links = self.links.iter().filter(|link| own_ip.is_unspecified() || own_ip == link.ip);
        let link = links.find(|link| link.ip & link.netmask == sender & link.netmask)?;
        Some((&self.packet[..length], link.ip))
    }

    fn list_links(&mut self) {
        let interfaces = if_addrs::get_if_addrs().unwrap_or_default().into_iter();
        let links = interfaces.filter_map(|interface| match interface.addr {
            IfAddr::V4(link) if !link.is_loopback() => Some(link),
            _ => None,
        });
        (self.links, self.listed) = (links.collect(), Instant::now());
        for link in &self.links {
            // It fails on a link that has been joined before.
            let _ = self.socket.join_multicast_v4(&GROUP, &link.ip);
        }
    }
}
