"""Keeps a request to this machine, and the key in it, from the environment's proxy."""

import ipaddress
import os
import socket
import urllib.parse
import urllib.request
from pathlib import Path

_HOSTS_FILE = Path(r"C:\Windows\System32\drivers\etc\hosts" if os.name == "nt" else "/etc/hosts")


def opener_for(url: str) -> urllib.request.OpenerDirector:
    """What opens `url`."""
    is_local = bool(urllib.request.getproxies()) and _is_this_machine(urllib.parse.urlsplit(url).hostname or "")
    return urllib.request.build_opener(urllib.request.ProxyHandler({} if is_local else None))


def _is_this_machine(host: str) -> bool:
    """A name that is meant for a proxy must not reach a name server, so only the likely ones are looked up."""
    try:
        return _is_own(host)
    except ValueError:
        name, own = host.rstrip("."), socket.gethostname().lower()
    if name == own or name.rpartition(".")[2] == "localhost":
        return True
    try:
        is_likely = name.partition(".")[0] == own.partition(".")[0] or _is_in_hosts_file(name)
        return is_likely and all(_is_own(str(found[4][0])) for found in socket.getaddrinfo(name, None))
    except (OSError, ValueError):
        return False


def _is_own(ip: str) -> bool:
    address = ipaddress.ip_address(ip)
    if address.is_loopback or address.is_unspecified:
        return True
    try:
        with socket.socket(socket.AF_INET if address.version == 4 else socket.AF_INET6, socket.SOCK_DGRAM) as probe:
            probe.bind((ip, 0))
            # Some servers may bind any address, but have a route only from their own. Nothing is sent.
            probe.connect(probe.getsockname())
    except OSError:
        return False
    return True


def _is_in_hosts_file(name: str) -> bool:
    lines = _HOSTS_FILE.read_text(errors="replace").lower().splitlines()
    return any(name in line.partition("#")[0].split() for line in lines)
