//! What is read from a model's server is given to the swarm. So a server on the internet must not lead us, by a
//! redirect or by what its name resolves to later, to one on our own network or machine.

use crate::sandbox::lock;
use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::net::IpAddr;
use std::sync::{Arc, Mutex};
use ureq::config::Config;
use ureq::http::Uri;
use ureq::unversioned::resolver::{DefaultResolver, ResolvedSocketAddrs, Resolver};
use ureq::unversioned::transport::NextTimeout;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Distance {
    /// Also link-local addresses, at one of which a cloud tells a machine its credentials.
    Machine,
    Network,
    Internet,
}

/// Resolves a host to no address that is nearer than it has ever been, or than a host that has redirected to it. Clones
/// share what they know.
#[derive(Clone, Debug, Default)]
pub struct Fence {
    nearest: Arc<Mutex<HashMap<String, Distance>>>,
}

impl Fence {
    /// Notes a redirect, before it is followed.
    pub fn lead(&self, from: &str, to: &str) {
        let mut nearest = lock(&self.nearest);
        // A host that has answered and was never resolved is behind a proxy.
        let from = nearest.get(from).copied().unwrap_or(Distance::Internet);
        let to = nearest.entry(to.into()).or_insert(from);
        *to = from.max(*to);
    }

    /// Those of a host's addresses that may be called.
    fn admit(&self, host: &str, addresses: &[IpAddr]) -> Vec<IpAddr> {
        let mut nearest = lock(&self.nearest);
        let nearest = nearest.entry(host.into()).or_insert(Distance::Machine);
        // A stranger's name may have a near address beside the one that answers, or before it.
        *nearest = addresses.iter().copied().map(distance).fold(*nearest, Distance::max);
        addresses.iter().copied().filter(|&address| distance(address) >= *nearest).collect()
    }
}

impl Resolver for Fence {
    fn resolve(
        &self,
        uri: &Uri,
        config: &Config,
        timeout: NextTimeout,
    ) -> Result<ResolvedSocketAddrs, ureq::Error> {
        let found = DefaultResolver::default().resolve(uri, config, timeout)?;
        if config.proxy().is_some_and(|proxy| proxy.uri() == uri) {
            // Only the proxy knows where the server is.
            return Ok(found);
        }
        let host = uri.host().unwrap_or_default();
        let admitted = self.admit(host, &Vec::from_iter(found.iter().map(|address| address.ip())));
        if admitted.is_empty() {
            let problem = format!(
                "the server leads to {host}, which is on this machine or its network; to share a model from there, name its own URL"
            );
            return Err(io::Error::new(ErrorKind::PermissionDenied, problem).into());
        }
        let mut addresses = self.empty();
        found
            .iter()
            .filter(|address| admitted.contains(&address.ip()))
            .for_each(|&address| addresses.push(address));
        Ok(addresses)
    }
}

fn distance(address: IpAddr) -> Distance {
    match address.to_canonical() {
        IpAddr::V4(ip) if ip.is_loopback() || ip.is_link_local() || ip.octets()[0] == 0 => Distance::Machine,
        IpAddr::V6(ip) if ip.is_loopback() || ip.is_unicast_link_local() || ip.is_unspecified() => {
            Distance::Machine
        }
        // The second range is that of providers' routers and of overlay networks.
        IpAddr::V4(ip) if ip.is_private() || matches!(ip.octets(), [100, 64..128, ..]) => Distance::Network,
        IpAddr::V6(ip) if ip.is_unique_local() => Distance::Network,
        _ => Distance::Internet,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_later_server_is_nearer_than_the_first() {
        let leads = |first: &[&str], later: &str| {
            let fence = Fence::default();
            let first = Vec::from_iter(first.iter().map(|address| address.parse().unwrap()));
            assert_eq!(fence.admit("first", &first), first[..1]);
            fence.lead("first", "later");
            !fence.admit("later", &[later.parse().unwrap()]).is_empty()
        };
        for own in ["127.0.0.2", "0.0.0.0", "169.254.169.254", "::1", "::", "::ffff:127.0.0.1", "fe80::1"] {
            assert!(!leads(&["192.0.2.1", own], own) && !leads(&["10.0.0.1"], own), "{own}");
            assert!(leads(&["127.0.0.1"], own), "{own}");
        }
        for neighbour in ["192.168.1.1", "172.16.0.1", "100.100.100.200", "fd00::1", "::ffff:10.0.0.1"] {
            assert!(!leads(&["2001:db8::1"], neighbour) && leads(&["10.0.0.1"], neighbour), "{neighbour}");
        }
        assert!(leads(&["10.0.0.1"], "192.0.2.1") && leads(&["192.0.2.1"], "198.51.100.1"));
    }

    fn may_call(fence: &Fence, host: &str, address: &str) -> bool {
        !fence.admit(host, &[address.parse().unwrap()]).is_empty()
    }

    #[test]
    fn a_name_that_was_near_at_first_leads_nowhere_near_once_it_has_been_far() {
        let fence = Fence::default();
        assert!(may_call(&fence, "stranger", "127.0.0.1") && may_call(&fence, "stranger", "192.0.2.1"));
        fence.lead("stranger", "metadata");
        assert!(
            !may_call(&fence, "metadata", "169.254.169.254") && !may_call(&fence, "stranger", "127.0.0.1")
        );
    }

    #[test]
    fn a_near_mirror_may_lead_to_the_internet_but_that_not_back() {
        let fence = Fence::default();
        assert!(may_call(&fence, "mirror", "10.0.0.1"));
        fence.lead("mirror", "stranger");
        assert!(may_call(&fence, "stranger", "192.0.2.1") && may_call(&fence, "mirror", "10.0.0.1"));
        fence.lead("stranger", "private");
        assert!(!may_call(&fence, "private", "10.0.0.2"));
    }
}
