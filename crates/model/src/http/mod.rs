//! HTTP clients, with one policy for proxies, keepalive and the deadlines of connecting.

mod keepalive;
mod socks;

use std::time::Duration;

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
    let is_loopback = match url.host()? {
        Host::Domain(name) => name.trim_end_matches('.').rsplit('.').next() == Some("localhost"),
        Host::Ipv4(ip) => ip.is_loopback() || ip.is_unspecified(),
        Host::Ipv6(ip) => ip.to_canonical().is_loopback() || ip.is_unspecified(),
    };
    // The library would take any scheme's variable, but it knows `NO_PROXY`.
    if is_loopback || Proxy::try_from_env()?.is_no_proxy(&url.origin().ascii_serialization().parse().ok()?) {
        return None;
    }
    let names = [format!("{}_proxy", url.scheme()), "all_proxy".into()];
    let mut names = names.into_iter().flat_map(|name| [name.clone(), name.to_uppercase()]);
    names.find_map(|name| Proxy::new(&std::env::var(name).ok()?).ok())
}
