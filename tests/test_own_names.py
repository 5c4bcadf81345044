"""No proxy sees a request to this machine, whatever it is called by."""

import subprocess
import sys

import internet
import pytest
from harness import ENVIRONMENT, PATIENCE, RELAY

SET_UP = 'hostname box && mount --bind hosts /etc/hosts && ip link set lo up && ip address add 192.168.0.2/32 dev lo && exec "$@"'
HOSTS = "127.0.1.1 box\n192.168.0.2 box.home.test alias.test\n192.168.0.3 box.other.test\n"
# It is both the server and the proxy, and prints the first target that each caller asks it for.
CALLERS = """
import contextlib, http.server, subprocess, sys, threading
relay, url, *sys.path = sys.argv[1:]
from relay_chain import Client
seen = []
class Handler(http.server.BaseHTTPRequestHandler):
    def parse_request(self):
        super().parse_request()
        seen.append(self.path)
        self.send_error(401)
threading.Thread(target=http.server.HTTPServer(("", 80), Handler).serve_forever, daemon=True).start()
run = lambda *args: lambda: subprocess.run([relay, *args], input=b"", capture_output=True, timeout=10)
for call in [run("batch", "in", "out", "--gateway", url), run("serve", "--model", url + "/m.gguf"), lambda: Client(url, "key").model]:
    with contextlib.suppress(Exception):
        call()
    print(seen[0])
    seen.clear()
"""
OWN = ["box", "box.home.test", "alias.test", "192.168.0.2"]


@pytest.mark.parametrize("host", [*OWN, "box.other.test", "192.168.0.3"])
def test_only_requests_to_other_machines_go_through_the_proxy(tmp_path, host):
    if reason := internet.why_not():
        pytest.skip(f"no namespaces: {reason}")
    (tmp_path / "hosts").write_text(HOSTS)
    (tmp_path / "in").write_text('{"custom_id": "1", "method": "POST", "url": "/v1/completions", "body": {"prompt": [1]}}\n')
    unshare = ["unshare", "--map-root-user", "--mount", "--uts", "--net", "sh", "-c", SET_UP, "sh"]
    command = [*unshare, sys.executable, "-c", CALLERS, RELAY, f"http://{host}", *sys.path]
    environment = {**ENVIRONMENT, "http_proxy": "http://127.0.0.1:80", "no_proxy": "", "NO_PROXY": ""}
    targets = subprocess.run(command, cwd=tmp_path, env=environment, stdout=subprocess.PIPE, text=True, timeout=PATIENCE, check=True).stdout
    assert [target.startswith("/") for target in targets.split()] == [host in OWN] * 3
