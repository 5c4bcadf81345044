//! TCP with keepalive, for which ureq has no setting.
//!
//! An answer may rightly be silent for minutes. Only probes show that its server has rebooted, or that a router has forgotten it.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use ureq::Error;
use ureq::unversioned::transport::{
    Buffers, ConnectionDetails, Connector, Either, LazyBuffers, NextTimeout, Transport,
};

use super::socks;

/// Systems give up after about nine unanswered probes.
const PROBE_EVERY: Duration = Duration::from_secs(10);

#[derive(Debug)]
pub struct Tcp;

#[derive(Debug)]
pub struct Connection {
    stream: TcpStream,
    buffers: LazyBuffers,
}

impl<Proxied: Transport> Connector<Proxied> for Tcp {
    type Out = Either<Proxied, Connection>;

    fn connect(
        &self,
        details: &ConnectionDetails,
        proxied: Option<Proxied>,
    ) -> Result<Option<Self::Out>, Error> {
        if proxied.is_some() {
            return Ok(proxied.map(Either::A));
        }
        let stream = match details.config.proxy().filter(|proxy| socks::is_socks(proxy)) {
            Some(proxy) => {
                let stream =
                    dial(&details.resolver.resolve(proxy.uri(), details.config, details.timeout)?)?;
                socks::open_tunnel(&stream, proxy, details)?;
                stream
            }
            None => dial(&details.addrs)?,
        };
        let buffers =
            LazyBuffers::new(details.config.input_buffer_size(), details.config.output_buffer_size());
        Ok(Some(Either::B(Connection { stream, buffers })))
    }
}

fn dial(addresses: &[SocketAddr]) -> io::Result<TcpStream> {
    let share = || super::CONNECT_TIMEOUT / addresses.len() as u32;
    let mut stream = Err(io::Error::from(ErrorKind::AddrNotAvailable));
    for address in addresses {
        stream = stream.or_else(|_| TcpStream::connect_timeout(address, share()));
    }
    let stream = stream?;
    stream.set_nodelay(true)?;
    SockRef::from(&stream)
        .set_tcp_keepalive(&TcpKeepalive::new().with_time(PROBE_EVERY).with_interval(PROBE_EVERY))?;
    Ok(stream)
}

impl Transport for Connection {
    fn buffers(&mut self) -> &mut dyn Buffers {
        &mut self.buffers
    }

    fn transmit_output(&mut self, amount: usize, timeout: NextTimeout) -> Result<(), Error> {
        self.stream.set_write_timeout(timeout.not_zero().map(|left| *left))?;
        self.stream.write_all(&self.buffers.output()[..amount]).map_err(|error| named(error, timeout))
    }

    fn await_input(&mut self, timeout: NextTimeout) -> Result<bool, Error> {
        // macOS refuses this once the other end has closed, and then the read does not wait.
        let _ = self.stream.set_read_timeout(timeout.not_zero().map(|left| *left));
        loop {
            match self.stream.read(self.buffers.input_append_buf()) {
                Ok(amount) => {
                    self.buffers.input_appended(amount);
                    return Ok(amount > 0);
                }
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(named(error, timeout)),
            }
        }
    }

    /// An idle connection that has anything to read, even its end, is of no more use.
    fn is_open(&mut self) -> bool {
        let peeked = self.stream.set_nonblocking(true).and_then(|()| self.stream.peek(&mut [0]));
        peeked.is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
            && self.stream.set_nonblocking(false).is_ok()
    }
}

fn named(error: io::Error, timeout: NextTimeout) -> Error {
    let is_late = matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::TimedOut);
    if is_late && timeout.not_zero().is_some() { Error::Timeout(timeout.reason) } else { error.into() }
}
