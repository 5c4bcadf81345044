//! HTTP clients, with one policy for proxies, keepalive and the deadlines of connecting.

mod keepalive;
mod socks;
mod this_machine;

use std::net::IpAddr;
use std::time::Duration;

use ipnet::IpNet;
use ureq::config::ConfigBuilder;
use ureq::tls::TlsConfig;
use ureq::typestate::AgentScope;
use ureq::unversioned::resolver::Resolver;
use ureq::unversioned::transport::{ConnectProxyConnector, Connector, RustlsConnector};
use ureq::{Agent, Proxy};
use url::{Host, Url};

/// For resolving a name, and again for connecting.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(30);

/// An agent that follows no redirect and takes no status for an error. It uses no proxy but what it is given from [`proxy_for`].
pub fn agent(
    resolver: impl Resolver,
    configure: impl FnOnce(ConfigBuilder<AgentScope>) -> ConfigBuilder<AgentScope>,
) -> Agent {
    #[allow(
        deprecated,
        reason = "Noise links `ring` already, and the other provider is a second large C library"
    )]
    let tls = TlsConfig::builder()
        .unversioned_rustls_crypto_provider(rustls::crypto::ring::default_provider().into());
    let config = Agent::config_builder()
        .tls_config(tls.build())
        .proxy(None)
        .http_status_as_error(false)
        .max_redirects(0)
        .user_agent(concat!("relay-chain/", env!("CARGO_PKG_VERSION")))
        .timeout_resolve(Some(CONNECT_TIMEOUT))
        .timeout_connect(Some(CONNECT_TIMEOUT));
    let connector =
        ().chain(ConnectProxyConnector::default()).chain(keepalive::Tcp).chain(RustlsConnector::default());
    Agent::with_parts(configure(config).build(), connector, resolver)
}

/// The proxy that the environment names for the scheme of `url`. This machine is always called directly.
pub fn proxy_for(url: &Url) -> Option<Proxy> {
    // The library would take any scheme's variable, but it knows the wildcards of `NO_PROXY`.
    let mut exemptions = ["no_proxy", "NO_PROXY"].into_iter().flat_map(std::env::var);
    if exemptions.any(|list| is_exempt(url, &list))
        || Proxy::try_from_env()?.is_no_proxy(&url.origin().ascii_serialization().parse().ok()?)
    {
        return None;
    }
    let names = [format!("{}_proxy", url.scheme()), "all_proxy".into()];
    let mut names = names.into_iter().flat_map(|name| [name.clone(), name.to_uppercase()]);
    let proxy = names.find_map(|name| Proxy::new(&std::env::var(name).ok()?).ok())?;
    (!this_machine::is_this_machine(url.host()?)).then_some(proxy)
}

/// Whether `list` has the host of `url`, a domain above it, or a network that it is in, as curl reads `no_proxy`.
fn is_exempt(url: &Url, list: &str) -> bool {
    let has = |entry: &str, ip: IpAddr| {
        entry.parse() == Ok(ip) || entry.parse::<IpNet>().is_ok_and(|net| net.contains(&ip))
    };
    list.to_lowercase().split(',').map(str::trim).filter(|entry| !entry.is_empty()).any(|entry| {
        match url.host() {
            Some(Host::Domain(name)) => {
                format!(".{name}").ends_with(&format!(".{}", entry.trim_start_matches('.')))
            }
            Some(Host::Ipv4(ip)) => has(entry, ip.into()),
            Some(Host::Ipv6(ip)) => has(entry, ip.into()),
            None => false,
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_proxy_takes_domains_and_networks() {
        let is_direct = |host| {
            is_exempt(&format!("http://{host}:80").parse().unwrap(), "Corp.test, 10.0.0.0/8,,fd00::/8")
        };
        assert!(["corp.test", "gw.corp.test", "10.9.0.1", "[fd00::1]"].into_iter().all(is_direct));
        assert!(!["acorp.test", "corp.test.other", "11.0.0.1"].into_iter().any(is_direct));
    }
}
