"""What an attacker can do from the documents alone, without speaking the swarm's protocol."""

import contextlib
import http.client
import socket
import threading

from network import HTTP_PORT, PEER_PORT

IDLE_CONNECTIONS = 150
# libp2p's public opening, after which a node expects a Noise handshake.
NOISE = b"\x13/multistream/1.0.0\n\x07/noise\n"
MALFORMED = [
    b"{",
    b"[" * 100_000,
    b'{"prompt": []}',
    b'{"prompt": [-1]}',
    b'{"prompt": [4294967295]}',
    b'{"prompt": "\xff\xfe"}',
    b'{"prompt": [1], "max_tokens": 4294967295}',
    b'{"prompt": [1], "max_tokens": 18446744073709551615}',
    b'{"prompt": [1], "temperature": -1}',
    b'{"prompt": [1], "temperature": 1e999}',
    b'{"prompt": [1], "repetition_penalty": 0}',
    b'{"prompt": [1], "logit_bias": {"4000000000": 1}}',
    b'{"prompt": [1], "logprobs": 1000000}',
    b'{"prompt": [1], "n": 1000000}',
]


@contextlib.contextmanager
def siege(nodes, gateway, dice, headers):
    """Holds connections to these IP addresses open, sends noise and hangs up mid-request.

    Yields the statuses that malformed requests got.
    """
    held, answers, over = [], [], threading.Event()

    def call(node, port, data):
        with contextlib.suppress(OSError):
            held.append(socket.create_connection((node, port), timeout=1))
            held[-1].sendall(data)

    def attack():
        for _ in range(IDLE_CONNECTIONS):
            for node in nodes:
                call(node, PEER_PORT, dice.choice([b"", NOISE, NOISE + b"\xff\xff"]))
            call(gateway, HTTP_PORT, b"POST /v1/completions HTTP/1.1\r\nContent-Length: 9999\r\n\r\n{")
        while not over.wait(0.02):
            junk = dice.choice([b"", NOISE]) + dice.randbytes(dice.choice([3, 300, 70_000]))
            call(dice.choice(nodes), PEER_PORT, junk)
            held.pop().close()

    attacker = threading.Thread(target=attack, daemon=True)
    attacker.start()
    for body in MALFORMED:
        connection = http.client.HTTPConnection(gateway, HTTP_PORT, timeout=30)
        try:
            connection.request("POST", "/v1/completions", body, headers)
            answers.append([repr(body[:60]), connection.getresponse().status])
        except (OSError, http.client.HTTPException):
            answers.append([repr(body[:60]), 0])
        connection.close()
    yield answers
    over.set()
    attacker.join()
    for connection in held:
        connection.close()
