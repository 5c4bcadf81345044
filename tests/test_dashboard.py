"""The dashboard in Chromium. Screenshots are left in target/screenshots, to be looked at."""

import json
import os
import random
import re
import shutil
import signal
from contextlib import suppress
from itertools import combinations

import pytest
from actor import GREETING, THOUGHTS
from harness import PATIENCE, TARGET, Swarm, reference, request, until
from playwright.sync_api import expect, sync_playwright

expect.set_options(timeout=PATIENCE * 1000)
PROMPT = "Tell me about lanternfish."
CHROMIUM = next(filter(None, map(shutil.which, ["chromium", "chromium-browser", "google-chrome"])), None)


@pytest.fixture(scope="module")
def browser():
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=CHROMIUM)


@pytest.fixture
def page(browser):
    page, errors = browser.new_page(viewport={"width": 1440, "height": 860}), []
    page.on("pageerror", lambda error: errors.append(error))
    page.on(
        "console", lambda message: "Content Security Policy" in message.text and errors.append(message.text)
    )
    yield page
    page.close()
    assert errors == []


def shoot(page, name):
    page.screenshot(path=TARGET / "screenshots" / f"{name}.png", full_page=True)


def each(page, selector, function):
    """Finds and reads in one call. Playwright's own takes two, and a redraw between them leaves it with elements that are gone."""
    return page.evaluate(f"selector => [...document.querySelectorAll(selector)].map({function})", selector)


def boxes(page, selector):
    return each(page, selector, "one => one.getBoundingClientRect().toJSON()")


def chain(page):
    return each(page, "#hops g", "one => one.dataset.peer")


def stops_and_bars(page):
    """For each hop of the chain, the boxes of its circles and of its peer's bars, all from one drawing."""
    return each(
        page,
        "#hops g",
        """hop => [hop.querySelectorAll("circle"), document.querySelectorAll(`#bars [data-peer="${hop.dataset.peer}"]`)]
            .map(all => [...all].map(one => one.getBoundingClientRect().toJSON()))""",
    )


def test_under_up_a_killed_peer_is_drawn_being_replaced_and_no_token_changes(page):
    with Swarm("seeded:96") as swarm:
        page.goto(swarm.up("--peers 18 --span 16 --step-ms 0.2 --cache-positions 2000").url)
        expect(page.locator("#bars .serving")).to_have_count(18)
        expect(page.locator("#health")).to_have_text("All 96 blocks are held")

        page.get_by_label("Tokens").fill("700")
        page.get_by_role("button", name="Run").click()
        expect(page.locator("#progress")).to_contain_text(re.compile(r"\d{3} tokens"))
        victim = chain(page)[2]
        page.locator(f"tr[data-peer='{victim}']").get_by_role("button", name="Kill").click()
        expect(page.locator("#story")).to_contain_text("Repaired")
        expect(page.locator("#bars .gone")).to_have_attribute("data-peer", victim)
        assert victim not in chain(page) and boxes(page, "#hops .repaired")
        # The line passes through the bar of each of its peers.
        for [stop], [bar] in stops_and_bars(page):
            assert bar["left"] < stop["x"] < bar["right"] and bar["top"] < stop["y"] < bar["bottom"]
        expect(page.locator("#pace b")).to_contain_text("ms")
        expect(page.locator("#stalls small")).to_contain_text(re.compile("^[1-9].* repair"))
        expect(page.locator("#progress")).to_contain_text(re.compile(r"[3-7]\d\d tokens"))
        shoot(page, "repair")

        expect(page.locator("#story")).to_contain_text("Done")
        seed, digest = re.search(r"seed (\d+), digest (\w+)", page.inner_text("#story")).groups()
        tokens = list(map(int, re.findall(r"\d+", page.inner_text(".answer"))))
        assert {"tokens": tokens, "digest": digest} == reference(
            PROMPT.encode(), 700, "seeded:96", seed=int(seed), temperature=0.8
        )

        expect(page.locator("#swarm b")).to_have_text("17")
        page.get_by_role("button", name="Add a peer").click()
        expect(page.locator("#swarm b")).to_have_text("18")


def test_under_up_every_peer_is_in_view_and_a_default_run_leaves_time_to_kill_one(page):
    with Swarm("seeded:96") as swarm:
        up = swarm.up("")
        page.goto(up.url)
        expect(page.locator("#peers tr", has_text="peer-")).to_have_count(12)
        assert page.eval_on_selector(".scroller", "box => box.scrollHeight <= box.clientHeight")
        expect(page.locator("#serve")).to_have_text(f"relay serve --name NAME --join {up.address}")

        page.get_by_label("Kill one of its peers").check()
        page.get_by_role("button", name="Run").click()
        expect(page.locator("#story")).to_contain_text(re.compile(r"Killed peer-\d+.*Repaired: peer-\d+ took over"))
        page.wait_for_timeout(5000)  # A person looks for the button.
        page.locator("tr.hop").first.get_by_role("button", name="Kill").click()
        expect(page.locator("#story .repair").nth(1)).to_be_visible()
        shoot(page, "default")


def test_it_names_peers_as_text_and_shows_their_speed_and_what_they_have_given(swarm, page):
    swarm.serve("0..8", "--name <b>Ada</b> --step-ms 2")
    page.goto(swarm.gateway().url)
    cells = page.locator("#peers td")
    expect(cells.first).to_contain_text("<b>Ada</b>")
    expect(cells.nth(3)).to_have_text(re.compile(r"^2(\.\d)? ms"))
    expect(cells.nth(3).locator("small")).to_have_text("CPU")
    page.get_by_label("Tokens").fill("5")
    page.get_by_role("button", name="Run").click()
    expect(cells.nth(6)).to_have_text(str(8 * (len(PROMPT) + 4)))


def say(page, act):
    """Does what makes the page ask, and returns what it sent once the answer is whole."""
    with page.expect_request("**/v1/chat/completions") as call:
        act()
    expect(page.get_by_role("button", name="Send")).to_be_visible()
    return [(message["role"], message["content"]) for message in call.value.post_data_json["messages"]]


def type_in(page, text):
    page.get_by_label("Prompt").fill(text)
    return say(page, lambda: page.get_by_label("Prompt").press("Enter"))


def test_a_conversation_is_edited_regenerated_and_kept_until_it_is_deleted(actor, page):
    page.goto(actor.url)
    expect(page.get_by_role("button", name="Send")).to_be_visible()
    first = [("user", "one"), ("assistant", "".join(GREETING))]
    assert type_in(page, "one") == first[:1]
    assert type_in(page, "two") == [*first, ("user", "two")]
    assert say(page, page.get_by_role("button", name="Regenerate").last.click) == [*first, ("user", "two")]
    page.get_by_role("button", name="Edit").last.click()
    page.get_by_label("Your question").fill("three")
    assert say(page, page.get_by_role("button", name="Save").click) == [*first, ("user", "three")]

    page.reload()
    texts = [first[0][1], first[1][1], "three", first[1][1]]
    expect(page.locator(".question, .answer")).to_have_text(texts)
    page.get_by_role("button", name="New chat").click()
    assert type_in(page, "four") == [("user", "four")]
    page.get_by_role("button", name="Delete").click()
    expect(page.locator("#chats option")).to_have_text(["New chat", "one"])
    page.get_by_label("Earlier conversations").select_option(label="one")
    expect(page.locator(".question, .answer")).to_have_text(texts)


@pytest.mark.parametrize("width, height", [(1440, 860), (390, 780)])
def test_an_answer_is_formatted_with_its_thoughts_folded_and_runs_and_loads_nothing(actor, page, width, height):
    fetched = []
    page.on("request", lambda call: fetched.append(call.url))
    page.set_viewport_size({"width": width, "height": height})
    page.goto(actor.url)
    say(page, page.get_by_role("button", name="Send").click)
    answer = page.locator(".answer")
    expect(answer.locator("strong")).to_have_text("their own light")
    expect(answer.locator("pre code")).to_contain_text("def depth(hour):")
    expect(answer.locator("td")).to_have_count(4)
    expect(answer).to_contain_text("<img src=x onerror=alert(1)>")
    assert answer.locator("img, [href^=javascript]").count() == 0 and all(url.startswith(actor.url) for url in fetched)
    expect(page.locator("#route")).to_have_text("Ada 0..4 → Ben 4..8")

    [talk], [send] = boxes(page, "#talk"), boxes(page, "#run")
    assert talk["height"] > height / 2 and send["bottom"] <= height
    assert page.evaluate("document.documentElement.scrollWidth") <= width
    shoot(page, f"chat-{width}")
    expect(page.get_by_text("".join(THOUGHTS))).to_be_hidden()
    page.get_by_text("Thoughts").click()
    expect(page.get_by_text("".join(THOUGHTS))).to_be_visible()


def test_a_replay_shows_its_progress_and_a_stopped_answer_stays(actor_folder, page):
    with Swarm(actor_folder) as swarm:
        swarm.serve("0..4", "--step-ms 100")
        victim = swarm.serve("4..8")
        page.goto(swarm.gateway().url)
        page.get_by_label("Prompt").fill("lanternfish " * 100)
        page.get_by_role("button", name="Send").click()
        expect(page.locator(".answer")).to_contain_text("Lanternfish")
        victim.kill()
        expect(page.locator("#missing")).to_contain_text(re.compile("4 of 8 blocks have no holder: .* MB more"))
        swarm.serve("4..8", "--position-ms 10")
        expect(page.locator("#progress")).to_contain_text(re.compile(r"replaying: \d+ of 1,2\d\d positions, about \d+ s left"))
        shoot(page, "replay")
        page.get_by_role("button", name="Stop").click()
        expect(page.locator(".turn footer").last).to_contain_text("Stopped")
        expect(page.locator(".answer")).to_contain_text("Lanternfish")


def test_a_gateway_shows_a_hole_and_a_stall_and_kills_nobody(swarm, page):
    _, victim, survivor = (swarm.serve(blocks, "--step-ms 2") for blocks in ["0..3", "3..5", "5..8"])
    gateway = swarm.gateway()
    page.goto(gateway.url)
    page.get_by_role("button", name="Run").click()
    expect(page.locator("#hops g")).to_have_count(3)
    assert page.locator("#roster").get_by_role("button").count() == 0
    assert request(f"{gateway.url}/swarm/peers/{survivor.peer}", "DELETE").status == 403

    victim.kill()
    expect(page.locator("#holes")).to_have_text("no holder: 3..5")
    expect(page.locator("#health")).to_have_text("No holder for 3..5")
    expect(page.locator("#story")).to_contain_text("nobody holds 3..5")
    expect(page.locator("#stalls b")).to_have_text("1")
    shoot(page, "hole")

    swarm.serve("3..5")
    expect(page.locator("#holes g")).to_have_count(0)
    expect(page.locator("#stalls b")).to_have_text("0")
    page.get_by_role("button", name="Stop").click()
    expect(page.locator("#sessions b")).to_have_text("0")
    gateway.kill()
    expect(page.locator("#health")).to_have_text("No answer from the gateway")


def test_a_verified_answer_that_has_lost_its_second_holder_names_the_blocks_to_host(swarm, page):
    *_, victim = (swarm.serve(blocks, "--step-ms 5") for blocks in ["0..4", "0..4", "4..8", "4..8"])
    # The page has no switch for that, but a proxy in front of the gateway may add it.
    verified = lambda call: json.dumps({**call.request.post_data_json, "verify": True})
    page.route("**/v1/completions", lambda call: call.continue_(post_data=verified(call)))
    page.goto(swarm.gateway().url)
    page.get_by_label("Tokens").fill("2000")
    page.get_by_role("button", name="Run").click()
    expect(page.locator("#progress")).to_contain_text(" each")

    victim.kill()
    expect(page.locator("#story")).to_contain_text("Stalled: verifying needs one more holder of 4..8")
    expect(page.locator("#stalls b")).to_have_text("1")
    swarm.serve("4..8")
    expect(page.locator("#stalls b")).to_have_text("0")
    expect(page.locator("#story")).not_to_contain_text("Failed")


def test_it_asks_for_the_api_key(swarm, page):
    swarm.serve("0..8")
    page.goto(swarm.gateway("--api-key sesame").url)
    page.get_by_label("API key").fill("sesame")
    page.get_by_role("button", name="Unlock").click()
    expect(page.locator("#peers tr")).to_have_count(1)


def test_it_stays_readable_with_700_peers(gateway, page):
    """A test machine cannot run so many, so a real gateway's picture is filled up with made-up ones."""
    picture, dice = json.load(request(f"{gateway.url}/swarm")), random.Random(1)
    model = picture["peers"][0]

    def made_up(start, end):
        name = "".join(dice.choices("abcdefghijkmnopqrstuvwxyzABCDEFGHJKLMNPQRSTUVWXYZ", k=52))
        free = int(model["cache_positions"] * dice.random())
        return {
            **model,
            "peer": name,
            "blocks": [start, end],
            "free_positions": free,
            "hops": dice.randrange(60),
        }

    hops = [made_up(start, min(start + 7, 96)) for start in range(0, 96, 7)]
    starts = [(dice.randrange(-4, 93), dice.choice([5, 8, 8, 12])) for _ in range(700 - len(hops))]
    peers = hops + [made_up(max(0, start), min(96, start + length)) for start, length in starts]
    picture["model"]["blocks"], picture["peers"] = (
        96,
        sorted(peers, key=lambda peer: (peer["blocks"][0], peer["peer"])),
    )
    route = {"event": "route", "chain": [[hop["peer"], *hop["blocks"]] for hop in hops]}
    page.route("**/swarm", lambda call: call.fulfill(json=picture))
    page.route(
        "**/v1/completions", lambda call: call.fulfill(body=f": {json.dumps(route)}\n\ndata: [DONE]\n\n")
    )
    page.goto(gateway.url)
    expect(page.locator("#peers tr")).to_have_count(700)
    page.get_by_role("button", name="Run").click()
    expect(page.locator("#hops text")).to_have_count(len(hops))
    shoot(page, "700-peers")

    apart = lambda a, b: (
        a["right"] <= b["left"]
        or b["right"] <= a["left"]
        or a["bottom"] <= b["top"]
        or b["bottom"] <= a["top"]
    )
    bars = boxes(page, "#bars rect")
    assert len(bars) == 700 and all(bar["height"] >= 2 and bar["bottom"] < 860 for bar in bars)
    assert all(apart(a, b) for a, b in combinations(bars, 2))
    assert all(apart(a, b) for a, b in combinations(boxes(page, "#map text:not(:empty)"), 2))

    page.get_by_role("searchbox").fill(hops[3]["peer"][-6:])
    expect(page.locator("#peers tr")).to_have_count(1)
    picture["peers"] = [peer for peer in peers if not peer["blocks"][0] <= 50 < peer["blocks"][1]]
    expect(page.locator("#holes")).to_contain_text("no holder")
    shoot(page, "700-peers-hole")

    page.set_viewport_size({"width": 390, "height": 800})
    page.get_by_role("searchbox").fill("")
    shoot(page, "phone")
    assert page.evaluate("document.documentElement.scrollWidth") <= 390


def test_of_7000_peers_it_counts_all_lists_some_and_has_the_gateway_search_the_rest(gateway, page):
    picture = json.load(request(f"{gateway.url}/swarm/find=a%2F%20b"))
    assert picture["unlisted"] is None
    listed, blocks = len(picture["peers"]), picture["model"]["blocks"]
    room = {"holders": 7000 - listed, "cache_positions": 10**12, "free_positions": 10**12 // 4}
    picture["unlisted"] = {"peers": 7000 - listed, **room, "blocks": [room] * blocks}
    found = {**picture, "peers": [{**picture["peers"][0], "peer": "hidden"}, *picture["peers"][1:]]}
    page.route("**/swarm", lambda call: call.fulfill(json=picture))
    page.route("**/swarm/find=hidden", lambda call: call.fulfill(json=found))
    page.goto(gateway.url)
    expect(page.locator("#swarm")).to_contain_text(re.compile(r"7,000.*6,99\d holders a block"))
    expect(page.locator("#sessions")).to_contain_text("the swarm is 75% full")
    expect(page.locator("#excerpt")).to_contain_text(f"{7000 - listed:,} more")
    page.get_by_role("searchbox").fill("hidden")
    expect(page.locator("#peers td").first).to_contain_text("hidden")


def test_beside_a_chat_it_still_shows_each_peer_s_speed_and_what_it_has_given(actor, page):
    page.goto(actor.url)
    expect(page.locator("#peers td").nth(3)).to_contain_text("CPU")
    shoot(page, "chat-peers")
    [roster] = boxes(page, "#roster")
    assert all(0 < cell["width"] and cell["right"] <= roster["right"] for cell in boxes(page, "#peers td"))
    assert all(each(page, "#roster :is(th, td)", "cell => cell.scrollWidth <= cell.clientWidth"))


def kept(page):
    """The questions of each conversation in the browser's storage."""
    chats = page.evaluate("Object.keys(localStorage).filter(key => key.startsWith('chat ')).map(key => localStorage[key])")
    return sorted([message["content"] for message in json.loads(chat)["messages"][::2]] for chat in chats)


def open_chat(page, url):
    page.goto(url)
    expect(page.get_by_role("button", name="Send")).to_be_visible()
    return page


def test_two_tabs_lose_none_of_each_other_s_turns(actor, browser):
    with browser.new_context() as context:
        first = open_chat(context.new_page(), actor.url)
        type_in(first, "one")
        second = open_chat(context.new_page(), actor.url)
        type_in(second, "two")
        expect(first.locator(".question")).to_have_text(["one", "two"])
        expect(first.locator(".answer")).to_have_text(["".join(GREETING)] * 2)

        # A tab that is being typed in does not follow, so each now goes on from the same conversation.
        first.get_by_role("button", name="Edit").first.click()
        type_in(second, "three")
        type_in(first, "four")
        expect(second.locator("#chats option")).to_have_count(2)
        until(lambda: kept(second) == [["one", "two", "four"], ["one", "two", "three"]])


def test_a_full_storage_loses_nothing_and_the_page_says_what_is_not_saved(actor, page):
    open_chat(page, actor.url).evaluate("""[...Array(60).keys()].forEach(id => localStorage[`chat ${id}`] = JSON.stringify(
        {id: String(id), saved: id, messages: [{role: "user", content: `old ${id}`}, {role: "assistant", content: "a"}]}))""")
    old = kept(page)
    type_in(page, "one")
    assert kept(page) == [*old, ["one"]]

    page.evaluate("document.querySelector('#ask').prompt.value = 'x'.repeat(5_300_000)")
    page.evaluate("document.querySelector('#ask').requestSubmit()")
    expect(page.locator("#story")).to_contain_text("Failed")
    expect(page.get_by_role("button", name="Send")).to_be_visible()
    expect(page.locator("#unsaved")).to_contain_text("too long to send")
    assert kept(page) == [*old, ["one"]]

    page.reload()
    expect(page.locator(".question")).to_have_text(["one"])
    page.evaluate("""{ localStorage.filler = "";
        for (let size = 1 << 23; size; size >>= 1) try { localStorage.filler += "x".repeat(size) } catch {} }""")
    type_in(page, "two" * 20)
    expect(page.locator("#unsaved")).to_contain_text("not saved")
    assert kept(page) == [*old, ["one"]]

    page.evaluate("delete localStorage.filler")
    type_in(page, "three")
    expect(page.locator("#unsaved")).to_be_hidden()
    assert kept(page) == [*old, ["one", "two" * 20, "three"]]


def test_regenerating_loses_no_turn(actor, page):
    open_chat(page, actor.url)
    for question in ["one", "two"]:
        type_in(page, question)
    texts = ["one", "".join(GREETING), "two", "".join(GREETING)]
    # Each answer gets its buttons once it is drawn, in any order, so the first such button may be the last answer's.
    first, last = (page.locator(".turn").nth(at).get_by_role("button", name="Regenerate") for at in [1, 3])
    page.route("**/v1/chat/completions", lambda call: call.abort())
    for which in [first, last]:
        say(page, which.click)
        expect(page.locator("#story")).to_contain_text("Failed")
        assert kept(page) == [["one", "two"]]
        expect(page.locator(".question, .answer")).to_have_text(texts)
    page.reload()
    expect(page.locator(".question, .answer")).to_have_text(texts)

    page.unroute("**/v1/chat/completions")
    say(page, first.click)
    assert kept(page) == [["one"], ["one", "two"]]


def test_a_finished_turn_and_a_deletion_outlast_a_killed_browser(actor, browser, tmp_path):
    launch = lambda: browser.browser_type.launch_persistent_context(tmp_path, executable_path=CHROMIUM)
    with launch() as context:
        type_in(open_chat(context.new_page(), actor.url), "unwanted")

    context = launch()
    page = open_chat(context.new_page(), actor.url)
    processes = context.browser.new_browser_cdp_session().send("SystemInfo.getProcessInfo")["processInfo"]
    page.get_by_role("button", name="Delete").click()
    for question in ["one", "two"]:
        type_in(page, question)
    with context.expect_event("close"):
        # All are stopped first, so that none saves anything when it sees the others go.
        for number in [signal.SIGSTOP, signal.SIGKILL]:
            for process in processes:
                with suppress(ProcessLookupError):
                    os.kill(process["id"], number)

    with launch() as context:
        assert kept(open_chat(context.new_page(), actor.url)) == [["one", "two"]]


def test_a_save_that_did_not_reach_the_synced_copy_brings_no_older_conversation_back(actor, page):
    type_in(open_chat(page, actor.url), "one")
    # As when the tab is reloaded in mid-answer.
    page.evaluate("() => { IDBObjectStore.prototype.put = () => { throw new Error() } }")
    for question in ["two", "three"]:
        type_in(page, question)
    assert kept(open_chat(page, actor.url)) == [["one", "two", "three"]]
    page.get_by_role("button", name="Delete").click()
    type_in(page, "four")
    assert kept(open_chat(page, actor.url)) == [["four"]]


def test_done_is_said_only_once_every_token_is_drawn(page, gateway):
    page.goto(gateway.url)
    page.get_by_label("Tokens").fill("300")
    page.evaluate(
        """() => new MutationObserver(() => {
            if (document.querySelector("#story").textContent.includes("Done"))
                window.drawn ??= document.querySelector(".answer").textContent;
        }).observe(document.querySelector("#story"), { childList: true })"""
    )
    page.get_by_role("button", name="Run").click()
    expect(page.locator("#story")).to_contain_text("Done")
    assert len(page.evaluate("window.drawn").split()) == 300
