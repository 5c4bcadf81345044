//! Asks a home router to forward a port, by UPnP and by NAT-PMP at once.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, SocketAddrV4, UdpSocket};
use std::num::NonZeroU16;
use std::time::Duration;

use crab_nat::{InternetProtocol, PortMappingOptions, natpmp};
use futures::FutureExt;
use futures::future::select_ok;
use relay_net::spare_socket;
use tokio::time::{Instant, sleep, timeout};

use super::upnp::{self, SSDP};

/// A router that knows neither protocol says nothing, and delays the peer's start by this much.
const PATIENCE: Duration = Duration::from_secs(2);
/// The port closes by itself so long after a crash.
const LEASE: Duration = Duration::from_secs(1200);
/// Often, since a router that restarts forgets its mappings.
const RENEW_EVERY: Duration = Duration::from_secs(60);
/// Nobody can call a peer whose router has a new address, until the peer has noticed.
const ASK_EVERY: Duration = Duration::from_secs(3);

/// A port that the router forwards to this machine.
pub struct Mapping {
    router: Router,
    /// Where the peer listens. If that is on all addresses, `inside` follows the machine's.
    listen: SocketAddr,
    pub inside: SocketAddrV4,
    outside_ip: Ipv4Addr,
    /// The same as inside, unless the router keeps that for the machine's old address.
    outside_port: u16,
}

enum Router {
    Upnp(upnp::Service),
    NatPmp(Ipv4Addr),
}

impl Mapping {
    /// `None` unless this machine is on a private network whose router agrees.
    pub async fn request(listen: SocketAddr) -> Option<Mapping> {
        Mapping::request_as(listen, listen.port()).await
    }

    /// The spare port, from a router that keeps the usual one for an address which this machine had before a crash.
    pub async fn request_spare(listen: SocketAddr) -> Option<Mapping> {
        let port = spare_socket(listen)?.port();
        // The router may only just have come up, and the usual port is the better. NAT-PMP gives a port inside only one outside.
        Mapping::request_as(listen, port).await?.close().await;
        match Mapping::request(listen).await {
            None => Mapping::request_as(listen, port).await,
            usual => usual,
        }
    }

    async fn request_as(listen: SocketAddr, outside_port: u16) -> Option<Mapping> {
        let inside = SocketAddrV4::new(own_ip(listen.ip()).filter(Ipv4Addr::is_private)?, listen.port());
        let by_upnp = async {
            let (service, outside_ip) = upnp::search(*inside.ip(), SSDP).await?;
            Ok((Router::Upnp(service), outside_ip))
        };
        let by_nat_pmp = async {
            let gateway = default_gateway().ok_or(anyhow::anyhow!("no router is known"))?;
            Ok((Router::NatPmp(gateway), natpmp::external_address(gateway.into(), None).await?))
        };
        let open = async |found: anyhow::Result<(Router, Ipv4Addr)>| {
            let (router, outside_ip) = found?;
            let mapping = Mapping { router, listen, inside, outside_ip, outside_port };
            mapping.renew().await.map(|()| mapping)
        };
        let attempts = select_ok([by_upnp.then(open).boxed_local(), by_nat_pmp.then(open).boxed_local()]);
        let outcome = timeout(PATIENCE, attempts).await.ok()?;
        outcome
            .inspect_err(|error| tracing::debug!("the router forwards no port: {error}"))
            .ok()
            .map(|it| it.0)
    }

    /// Where the internet reaches the port. `None` if the router is itself behind another, as a provider's.
    pub fn outside(&self) -> Option<SocketAddr> {
        let ip = self.outside_ip;
        let is_providers = matches!(ip.octets(), [100, 64..128, ..]);
        let is_public = !(ip.is_private() || is_providers || ip.is_unspecified() || ip.is_loopback());
        is_public.then(|| (ip, self.outside_port).into())
    }

    pub fn protocol(&self) -> &'static str {
        if matches!(self.router, Router::Upnp(_)) { "UPnP" } else { "NAT-PMP" }
    }

    /// Keeps the port open, and gives each new [outside](Self::outside) address to `on_moved`. Never ends.
    ///
    /// Another outside port is of use only if that address `is_announced`. Other peers are dialed back at their own port.
    pub async fn keep(&mut self, is_announced: bool, on_moved: impl Fn(SocketAddr)) {
        let (mut renewed, mut is_failing) = (Instant::now(), false);
        loop {
            sleep(ASK_EVERY).await;
            let has_moved =
                own_ip(self.listen.ip()).is_some_and(|ip| ip != *self.inside.ip() && is_lost(self.inside));
            if has_moved {
                // A router forwards a port to only one address.
                self.close().await;
            }
            let is_unchanged = !has_moved
                && matches!(timeout(PATIENCE, self.outside_ip()).await, Ok(Ok(ip)) if ip == self.outside_ip);
            if is_unchanged && !is_failing && renewed.elapsed() < RENEW_EVERY {
                continue;
            }
            // Earlier invitations name the usual port.
            if self.outside_port != self.inside.port() {
                // NAT-PMP gives a port inside only one outside.
                self.close().await;
                if let Some(usual) = Mapping::request(self.listen).await {
                    usual.outside().into_iter().for_each(&on_moved);
                    (*self, renewed, is_failing) = (usual, Instant::now(), false);
                    continue;
                }
            }
            if is_unchanged && matches!(timeout(RENEW_EVERY, self.renew()).await, Ok(Ok(()))) {
                (renewed, is_failing) = (Instant::now(), false);
                continue;
            }
            // A router that has restarted may also take requests at another port, so it is searched for again.
            let mut mapping = match has_moved {
                true => Mapping::request(self.listen).await,
                false => Mapping::request_as(self.inside.into(), self.outside_port).await,
            };
            if mapping.is_none()
                && has_moved
                && is_announced
                && let Some(spare) = spare_socket(self.listen)
            {
                mapping = Mapping::request_as(self.listen, spare.port()).await;
            }
            if let Some(mapping) = mapping.map(|it| Mapping { listen: self.listen, ..it }) {
                mapping.outside().filter(|&new| Some(new) != self.outside()).into_iter().for_each(&on_moved);
                (*self, renewed, is_failing) = (mapping, Instant::now(), false);
            } else if !std::mem::replace(&mut is_failing, true) {
                tracing::warn!("the router did not renew the forwarding of port {}", self.inside.port());
            }
        }
    }

    async fn outside_ip(&self) -> anyhow::Result<Ipv4Addr> {
        match &self.router {
            Router::Upnp(service) => service.outside_ip().await,
            &Router::NatPmp(gateway) => Ok(natpmp::external_address(gateway.into(), None).await?),
        }
    }

    /// Closes the port, as far as the router will.
    pub async fn close(&self) {
        let port = self.inside.port();
        let close = async {
            match &self.router {
                Router::Upnp(service) => drop(service.close(self.outside_port).await),
                &Router::NatPmp(gateway) => drop(
                    natpmp::try_drop_mapping(
                        gateway.into(),
                        InternetProtocol::Tcp,
                        NonZeroU16::new(port),
                        None,
                    )
                    .await,
                ),
            }
        };
        let _ = timeout(PATIENCE, close).await;
    }

    async fn renew(&self) -> anyhow::Result<()> {
        let (port, seconds) = (NonZeroU16::try_from(self.inside.port())?, LEASE.as_secs() as u32);
        match &self.router {
            Router::Upnp(service) => service.forward(self.outside_port, self.inside, seconds).await?,
            &Router::NatPmp(gateway) => {
                let options = PortMappingOptions {
                    external_port: NonZeroU16::new(self.outside_port),
                    lifetime_seconds: Some(seconds),
                    timeout_config: None,
                };
                let granted =
                    natpmp::port_mapping(gateway.into(), InternetProtocol::Tcp, port, options).await?;
                // Whoever checks that a peer can be dialed tries the port that it listens on.
                if granted.external_port().get() != self.outside_port {
                    let _ = granted.try_drop().await;
                    anyhow::bail!("port {} of the router is taken", self.outside_port);
                }
            }
        }
        Ok(())
    }
}

/// The address by which a listener on `ip` is known to its local network. Connecting a UDP socket sends nothing.
fn own_ip(ip: IpAddr) -> Option<Ipv4Addr> {
    let socket = UdpSocket::bind((ip, 0)).ok()?;
    socket.connect(SSDP).ok()?;
    if let IpAddr::V4(own) = socket.local_addr().ok()?.ip() { Some(own) } else { None }
}

fn is_lost(socket: SocketAddrV4) -> bool {
    UdpSocket::bind((*socket.ip(), 0)).is_err()
}

/// NAT-PMP has no search, and only Linux is asked for its router. Elsewhere UPnP must do.
fn default_gateway() -> Option<Ipv4Addr> {
    let routes = std::fs::read_to_string("/proc/net/route").ok()?;
    routes.lines().find_map(|route| {
        let [_, "00000000", gateway, ..] = route.split('\t').collect::<Vec<_>>()[..] else { return None };
        Some(u32::from_str_radix(gateway, 16).ok()?.to_ne_bytes().into())
    })
}
