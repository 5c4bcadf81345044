"""A model on a hub that signs each link for the range that it was asked with, and limits its callers."""

import http.server
import subprocess
import threading
import time

import pytest
from harness import ENVIRONMENT, PATIENCE, RELAY, reference, run


class Hub(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(self, *_):
        pass

    def answer(self, status, body=b"", **headers):
        self.send_response(status)
        for name, value in {**headers, "content_length": len(body)}.items():
            self.send_header(name.replace("_", "-"), value)
        self.end_headers()
        self.wfile.write(body)

    def do_GET(self):
        hub, (path, _, signed), asked = self.server, self.path.partition("?"), self.headers.get("range", "")
        file = hub.folder / path.split("/")[-1]
        if not file.is_file():
            return self.answer(404)
        if "/resolve/" in path and file.suffix == ".safetensors":
            hub.resolves.append(time.monotonic())
            if hub.is_limited and time.monotonic() < hub.resolves[0] + 1:
                return self.answer(429, ratelimit='"resolvers";r=0;t=1')
            return self.answer(302, location=f"http://{hub.files_host}:{hub.server_port}/files/{file.name}?{asked}")
        data = file.read_bytes()
        if signed not in ("", asked):
            return self.answer(403)
        if not asked:
            return self.answer(200, data)
        first, last = map(int, asked.removeprefix("bytes=").split("-"))
        self.answer(206, data[first : last + 1], content_range=f"bytes {first}-{last}/{len(data)}")


@pytest.mark.parametrize("files_host, is_limited", [("localhost", False), ("127.0.0.1", False), ("localhost", True)])
def test_a_file_is_resolved_twice_however_large_it_is_and_a_limit_is_waited_out(tmp_path, files_host, is_limited):
    run("export", tmp_path / "model", "--model", "seeded:8")
    (tmp_path / "model/tokenizer_config.json").write_text("{}")
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Hub) as hub:
        hub.folder, hub.resolves, hub.files_host, hub.is_limited = tmp_path / "model", [], files_host, is_limited
        hub.handle_error = lambda *_: None
        threading.Thread(target=hub.serve_forever, daemon=True).start()
        environment = {**ENVIRONMENT, "HF_ENDPOINT": f"http://127.0.0.1:{hub.server_port}", "XDG_CACHE_HOME": str(tmp_path)}
        command, question = [RELAY, "reference", "--model", "owner/model"], '{"prompt": [1], "max_tokens": 2}'
        done = subprocess.run(command, check=False, input=question, env=environment, text=True, capture_output=True, timeout=PATIENCE)
        hub.shutdown()
    assert reference([1], 2, tmp_path / "model")["digest"] in done.stdout, done.stderr
    assert len(hub.resolves) == 2 + is_limited
    assert ("limits requests" in done.stderr) == is_limited
