"""The dashboard of a swarm with members."""

import json

from harness import Process, Swarm, run
from playwright.sync_api import expect
from test_dashboard import browser, page, shoot  # noqa: F401

# ruff: noqa: F811


def test_it_shows_what_each_member_has_given_and_used(page, tmp_path):
    with Swarm() as swarm:
        swarm.keep(Process(f"serve --members --model seeded:8 --listen 127.0.0.1:0 --data {tmp_path}")).until("serving")
        swarm.join = json.loads(run("--json", "members", "add", "ben", "--data", tmp_path).stdout)["invitation"]
        gateway = swarm.gateway("--draft none")
        gateway.openai.completions.create(model="seeded:8", prompt=[1, 2, 3], max_tokens=5)
        page.goto(gateway.url)
        page.get_by_role("button", name="Members").click()
        expect(page.locator("#counted")).to_contain_text("Counted by", timeout=60_000)
        rows = [row.split("\t") for row in page.locator("#users tr").all_inner_texts()]
        sums = {name: [sum(int(row[at]) for row in rows if row[1] == name) for at in (2, 3)] for name in ("ben", "founder")}
        assert sums == {"ben": [0, 7 * 8], "founder": [7 * 8, 0]}
        shoot(page, "members")
