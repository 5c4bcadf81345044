"""Worlds of volunteers: their invitations, their folders and their distant homes."""

import asyncio
import os
import pathlib
import shutil
from asyncio import sleep

from .common import overlapping, world


@world
async def far(w):
    """Links have a round trip of 40 to 160 ms, and lose up to 2% of packets, by the seed. Faults leave every block held."""
    w.network.impair(*[(40, 0.01), (80, 0), (20, 0.02), (60, 0.003)][w.seed % 4])
    await w.bootstrap(2)
    await w.tiles(4, 3, cache=200000, position=0.005)
    gateways = await w.gateways(2)
    w.callers(gateways, 24, tokens=(30, 90), turns=3)
    w.callers(gateways, 4, tokens=(30, 90), verify=True)
    w.callers(["desk0"], 3, tokens=(30, 90))
    await sleep(15)
    await overlapping(w, 60, 5, keep=2)
    await w.harm("restart", w.holders(5), 8)
    await sleep(15)
    await w.finish(60)


@world
async def founder(w):
    """Friends join by invitation, with no --data. While the founder is off they ask, and restart. Then the founder returns."""
    w.keeps_data = False
    founder = await w.peer("p0", (0, 4), found=True, flags=["--invite"])
    while "invitation" not in founder.said:
        await sleep(0.1)
    address, invitation = w.boots[0], founder.said["invitation"]["invitation"]
    w.boots = [invitation]
    members = await w.tiles(4, 1)
    gateways = await w.gateways()
    w.callers(gateways, 12, tokens=(100, 200))

    async def ask(host, way_in=invitation):
        _, said = await w.command(host, "generate", "--join", way_in, "--max-tokens", 3, "Hello")
        return "done" if "done" in said else said.get("error", {}).get("code")

    w.expect("57", "an invited guest is not served", await ask("guest"), "done")
    w.expect("68", "a stranger with no key is not kept out", await ask("stranger", address), "unreachable")
    await sleep(5)
    await w.harm("term", [founder], 12)
    answers = await asyncio.gather(ask("guest"), ask(members[1].host))
    w.expect("16", "while the founder is off, a guest who has been served before is shut out", answers[0], "done")
    w.expect("16", "while the founder is off, a member's own machine is shut out", answers[1], "done")
    await w.harm("restart", w.live("gateway"), 1)
    for member in members[1:]:
        await w.harm("restart", [member], 1)
        await sleep(3)
    # Those who are left have started since they last saw the founder, and only the founder has the first blocks.
    await w.harm("kill", members[:1] + w.live("gateway"), 3)
    founder = await w.revive(founder)
    await sleep(20)
    w.expect(
        "57",
        "the invitation changed at a restart",
        founder.said.get("invitation", {}).get("invitation") == invitation,
        True,
    )
    w.expect(
        "57", "20 s after the founder's return, its invitation leads to no whole swarm", await ask("newcomer"), "done"
    )
    w.expect("68", "a stranger with no key is not kept out", await ask("stranger", address), "unreachable")
    await w.revive(w.current[gateways[0]])
    await sleep(10)
    await w.finish(40)


@world
async def folders(w):
    """Beside a light load, people make mistakes with folders, models and flags. None may harm a session or a file."""
    await w.bootstrap()
    peers = await w.tiles(6, 2, cache=20000, step=2)
    gateways = await w.gateways()
    w.callers(gateways, 8)
    await sleep(5)
    data = f"{w.folder}/disk-p0/data"
    serve = ["serve", *w.joins(), "--blocks", "0..6", "--no-mdns", "--no-port-mapping"]

    _, said = await w.command("second", *serve, "--data", data, until="serving")
    w.expect("55", "a second peer on one folder is not refused", ["error" in said, "serving" in said], [True, False])
    shutil.copytree(data, f"{w.folder}/copy")
    _, said = await w.command("copy", *serve, "--data", f"{w.folder}/copy", until="listening")
    w.expect(
        "55",
        "a peer on a copied folder keeps the identity",
        said.get("listening", {}).get("peer") == peers[0].facts["peer"],
        False,
    )
    _, said = await w.command("other", *serve, "--model", "seeded:13", until="serving")
    w.expect("60", "a peer of another model is not turned away", ["error" in said, "serving" in said], [True, False])
    _, said = await w.command("alone", "serve", "--model", "seeded:2", until="listening")
    w.expect("58", "a new swarm listens beyond loopback", "/127.0.0.1/" in said["listening"]["address"], True)
    w.expect("52", "a peer does not run at low priority", has_low_priority(peers[0].process.pid), True)

    code, _ = await w.command("alone", "export", "--model", "seeded:2", f"{w.folder}/exported")
    w.expect("49", "`relay export` fails on a new folder", code, 0)
    weights = pathlib.Path(w.folder, "finetune", "model.safetensors")
    weights.parent.mkdir()
    weights.write_bytes(b"a week of training")
    await w.command("alone", "export", "--model", "seeded:2", weights.parent)
    w.expect("49", "`relay export` destroyed a model", weights.read_bytes() == b"a week of training", True)
    await w.finish(30)


def has_low_priority(pid):
    """Whether any of its threads has. Those that compute must."""
    return any(os.getpriority(os.PRIO_PROCESS, int(thread)) > 0 for thread in os.listdir(f"/proc/{pid}/task"))
