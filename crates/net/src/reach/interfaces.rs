//! Addresses that look like a network's, but that only this machine's own containers and virtual machines can call.
//!
//! Routes do not tell them apart: a switch that leads nowhere has no default route either, and friends are on it.

use std::net::IpAddr;

use super::is_private_ip;

/// How the bridges of Docker, Podman, Kubernetes, libvirt, LXC, LXD, Incus, VirtualBox and VMware begin their names.
const BRIDGES: [&str; 9] =
    ["docker", "podman", "cni", "virbr", "lxcbr", "lxdbr", "incusbr", "vboxnet", "vmnet"];
/// How those of WireGuard, OpenVPN, Tailscale, ZeroTier, Nebula and macOS's VPNs do.
const TUNNELS: [&str; 6] = ["wg", "tun", "tailscale", "zt", "nebula", "utun"];

/// Whether `ip` is a private address of an interface that leads to no other machine.
pub fn is_inward(ip: IpAddr) -> bool {
    let interfaces = || if_addrs::get_if_addrs().unwrap_or_default();
    is_private_ip(ip) && interfaces().iter().any(|it| it.ip() == ip && leads_inward(&it.name))
}

/// Whether `ip` is an address of a VPN.
pub fn is_tunnelled(ip: IpAddr) -> bool {
    interface_of(ip).is_some_and(|name| TUNNELS.iter().any(|start| name.starts_with(start)))
}

/// Whether one interface has both, so that whoever can call one is on the other's network too.
pub fn share_an_interface(one: IpAddr, other: IpAddr) -> bool {
    interface_of(one).is_some_and(|name| Some(name) == interface_of(other))
}

fn interface_of(ip: IpAddr) -> Option<String> {
    if_addrs::get_if_addrs().ok()?.into_iter().find(|it| it.ip() == ip).map(|it| it.name)
}

fn leads_inward(interface: &str) -> bool {
    // Docker names each further network by its id. A router's `br-lan` is a real network.
    let is_id = |id: &str| id.len() == 12 && id.bytes().all(|letter| letter.is_ascii_hexdigit());
    interface == "lo"
        || BRIDGES.iter().any(|start| interface.starts_with(start))
        || interface.strip_prefix("br-").is_some_and(is_id)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bridge_to_a_real_network_leads_outward() {
        assert!(["docker0", "br-3f9a0c1d2e4b", "virbr0"].into_iter().all(leads_inward));
        assert!(!["br0", "br-lan", "vmbr0", "eth0", "wg0"].into_iter().any(leads_inward));
    }
}
