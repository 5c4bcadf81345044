"""A founder goes back to a backup of her folder."""

import shutil

from harness import ENVIRONMENT, Process, run


def test_she_is_told_that_an_invitation_is_void_once_she_hears_of_the_removal_before_it(swarm, tmp_path, monkeypatch):
    def on(folder):
        for kind in ("STATE", "CACHE"):
            monkeypatch.setitem(ENVIRONMENT, f"XDG_{kind}_HOME", str(tmp_path / f"{folder}-{kind}"))
        return tmp_path / folder

    # No other test listens there, so a port that is freed stays free.
    serve = f"serve --members --no-mdns --no-port-mapping --model seeded:2 --data {on('own')} --listen 127.0.0.93"
    founder = swarm.keep(Process(f"{serve}:0"))
    founder.until("serving")
    run("members", "add", "ben", "--data", on("own"))
    founder.kill()
    shutil.copytree(tmp_path / "own", tmp_path / "backup")
    run("members", "remove", "--unlisted", "ada", "--data", on("own"))
    run("members", "add", "ada", "--data", on("backup"))
    on("own")
    swarm.keep(Process(f"{serve}:{founder.address.split('/')[4]}")).until("serving")
    assert b"`ada` is void" in run("members", "list", "--data", on("backup")).stderr
    run("members", "add", "ada", "--data", on("backup"))
    assert b"void" not in run("members", "list", "--data", on("backup")).stderr
