"""Keeps a request to this machine, and the key in it, from the environment's proxy."""

import ipaddress
import urllib.parse
import urllib.request


def opener_for(url: str) -> urllib.request.OpenerDirector:
    """What opens `url`."""
    is_local = _is_this_machine(urllib.parse.urlsplit(url).hostname or "")
    return urllib.request.build_opener(urllib.request.ProxyHandler({} if is_local else None))


def _is_this_machine(host: str) -> bool:
    try:
        address = ipaddress.ip_address(host)
    except ValueError:
        return host.rstrip(".").rpartition(".")[2] == "localhost"
    return address.is_loopback or address.is_unspecified
