"""A swarm behind tunnels on loopback is public, and whoever gets unverified blocks from it can learn that."""

import socket
import socketserver
import threading
from contextlib import contextmanager, suppress

import openai
import pytest
from harness import MODEL, proof, reference, until


@contextmanager
def tunnelled_peer(swarm, blocks):
    """A peer that advertises a port which is passed on to its own, as by `ssh -L`."""
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]

    def copy(source, sink):
        with suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    class Tunnel(socketserver.BaseRequestHandler):
        def handle(self):
            with suppress(OSError), socket.create_connection(("127.0.0.1", port)) as far:
                threading.Thread(target=copy, args=(far, self.request), daemon=True).start()
                copy(self.request, far)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Tunnel) as tunnel:
        tunnel.daemon_threads = True
        threading.Thread(target=tunnel.serve_forever, daemon=True).start()
        try:
            yield swarm.serve(blocks, f"--step-ms 5 --listen 127.0.0.1:{port} --announce 127.0.0.1:{tunnel.server_address[1]}")
        finally:
            tunnel.shutdown()


def ask(gateway, **fields):
    return gateway.openai.completions.create(model=MODEL, prompt=[1, 2, 3], temperature=1.0, seed=7, **fields)


def test_a_swarm_is_verified_once_a_peer_of_its_route_is_behind_a_tunnel(swarm):
    swarm.serve("0..4")
    swarm.serve("0..4")
    with tunnelled_peer(swarm, "4..8"):
        answer = ask(swarm.gateway(), max_tokens=5)
    assert proof(answer.choices[0]) == reference([1, 2, 3], 5, temperature=1.0, seed=7)
    assert answer.model_extra.get("unverified_blocks") == [[4, 8]]


def test_the_gateway_s_terminal_and_the_error_of_a_broken_stream_name_the_unverified_blocks(swarm):
    swarm.serve("0..4")
    swarm.serve("0..4")
    with tunnelled_peer(swarm, "4..8") as peer:
        gateway = swarm.gateway("--stall-timeout 2")
        stream = ask(gateway, max_tokens=2000, stream=True)
        first = next(stream)
        peer.kill()
        with pytest.raises(openai.APIError, match=r"blocks 4\.\.8 were not verified"):
            list(stream)
    until(lambda: f"blocks 4..8 of answer {first.id[-16:]} are not verified" in gateway.stderr())
