//! Whether a URL's host is this machine.

use std::net::{IpAddr, ToSocketAddrs};

use url::Host;

const HOSTS_FILE: &str = if cfg!(windows) { r"C:\Windows\System32\drivers\etc\hosts" } else { "/etc/hosts" };

/// A name that is meant for a proxy must not reach a name server. So only those are looked up that the hosts file has, or that
/// begin with the machine's own name.
pub fn is_this_machine(host: Host<&str>) -> bool {
    let name = match host {
        Host::Domain(name) => name.trim_end_matches('.'),
        Host::Ipv4(ip) => return is_own(ip.into()),
        Host::Ipv6(ip) => return is_own(ip.into()),
    };
    let own = sysinfo::System::host_name().unwrap_or_default().to_lowercase();
    if name == own || name.rsplit('.').next() == Some("localhost") {
        return true;
    }
    (name.split('.').next() == own.split('.').next() || is_in_hosts_file(name))
        && (name, 0).to_socket_addrs().is_ok_and(|mut found| found.all(|at| is_own(at.ip())))
}

fn is_own(ip: IpAddr) -> bool {
    let ip = ip.to_canonical();
    ip.is_loopback()
        || ip.is_unspecified()
        || if_addrs::get_if_addrs().is_ok_and(|all| all.iter().any(|it| it.ip() == ip))
}

fn is_in_hosts_file(name: &str) -> bool {
    let bytes = std::fs::read(HOSTS_FILE).unwrap_or_default();
    let text = String::from_utf8_lossy(&bytes);
    let entries = text.lines().filter_map(|line| line.split('#').next());
    entries.flat_map(str::split_whitespace).any(|word| word.eq_ignore_ascii_case(name))
}
