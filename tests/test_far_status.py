"""`relay status` of a peer that is slow to call."""

import json
import socket
import socketserver
import threading
import time
from contextlib import suppress

from harness import Process, run


class SlowToAnswer(socketserver.BaseRequestHandler):
    def handle(self):
        time.sleep(self.server.delay_s)
        with suppress(OSError), socket.create_connection(self.server.target) as onward:
            threading.Thread(target=carry, args=(onward, self.request), daemon=True).start()
            carry(self.request, onward)


def carry(source, sink):
    with suppress(OSError):
        while data := source.recv(65536):
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)


def test_all_waits_for_the_name_of_a_far_peer(swarm):
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), SlowToAnswer) as way:
        port = way.server_address[1]
        way.daemon_threads, way.delay_s, way.target = True, 0, ("127.0.0.77", port)
        threading.Thread(target=way.serve_forever, daemon=True).start()
        places = f"--listen 127.0.0.77:{port} --announce 127.0.0.1:{port} --no-mdns"
        peer = swarm.keep(Process(f"serve --model seeded:2 --blocks 0..2 --name Ada {places}"))
        peer.until("serving")
        way.delay_s = 1.2
        status = json.loads(run("status", "--json", "--all", "--join", peer.address).stdout)
        way.shutdown()
    assert [each["name"] for each in status["peers"]] == ["Ada"]
