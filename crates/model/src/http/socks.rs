//! SOCKS on a socket of ours. ureq's own connector makes one that can be given no keepalive.

use std::io;
use std::net::TcpStream;

use futures::FutureExt;
use futures::io::AllowStdIo;
use tokio_socks::IntoTargetAddr;
use tokio_socks::io::Compat;
use tokio_socks::tcp::{Socks4Stream, Socks5Stream};
use ureq::Proxy;
use ureq::ProxyProtocol::{Socks4, Socks4A, Socks5, Socks5h};
use ureq::unversioned::transport::ConnectionDetails;

pub fn is_socks(proxy: &Proxy) -> bool {
    matches!(proxy.protocol(), Socks4 | Socks4A | Socks5 | Socks5h)
}

/// Has the `proxy` at the other end of `stream` connect it to the request's server.
pub fn open_tunnel(stream: &TcpStream, proxy: &Proxy, request: &ConnectionDetails) -> io::Result<()> {
    stream.set_read_timeout(Some(super::CONNECT_TIMEOUT))?;
    let host = request.uri.host().unwrap_or_default().trim_matches(['[', ']']);
    let port = request.uri.port_u16().unwrap_or(if request.needs_tls() { 443 } else { 80 });
    let handshake = async {
        let target = match request.addrs.first().filter(|_| proxy.resolve_target()) {
            Some(&address) => address.into_target_addr()?,
            None => (host, port).into_target_addr()?,
        };
        let socket = Compat::new(AllowStdIo::new(stream));
        // SOCKS5 has no way to send an empty name or password.
        let login = proxy.username().zip(proxy.password());
        match (proxy.protocol(), login.filter(|(user, password)| !user.is_empty() && !password.is_empty())) {
            (Socks4 | Socks4A, _) => Socks4Stream::connect_with_socket(socket, target).await.map(drop),
            (_, None) => Socks5Stream::connect_with_socket(socket, target).await.map(drop),
            (_, Some((user, password))) => {
                Socks5Stream::connect_with_password_and_socket(socket, target, user, password).await.map(drop)
            }
        }
    };
    handshake.now_or_never().expect("a blocking socket is never pending").map_err(io::Error::other)
}
