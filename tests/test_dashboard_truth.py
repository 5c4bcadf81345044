"""The dashboard shows what the model wrote, and what became of the swarm."""

import pytest
from actor import GREETING, write_actor
from harness import Swarm, until
from playwright.sync_api import expect
from test_dashboard import browser, each, kept, open_chat, page, type_in  # noqa: F401
from test_dashboard_faults import STALL, button, chunk

# ruff: noqa: F811

WRITTEN = [
    "x.replace('_', ' ').split('_')\nprint('*' * 5 + '*' * 3)\n['*', '+', '*']\ngrep 'a\\|b'",
    "    *\n   * *\n  *   *\n *******",
    "*\n**\n***\n****\n*****",
    "def f(a):\n    if a:\n        return 1\n\n    return 2\nf(1)",
    "  12\n+ 30\n----\n  42",
    "* * * * * /bin/x\n>>> 1+1\n> 5\n- 5",
    "a pattern *word* and 長さ*幅*高さ",
]


def answer_with(page, text):
    page.route("**/v1/chat/completions", lambda call: call.fulfill(body=chunk(text, "stop") + "data: [DONE]\n\n"), times=1)
    type_in(page, "Go on")
    return page.locator(".answer").last


def test_signs_and_indentation_are_shown_as_they_were_written(actor, page):
    open_chat(page, actor.url)
    for text in WRITTEN:
        answer = answer_with(page, text)
        expect(answer.locator("p.plain")).to_have_count(0)
        shown = [line for line in answer.inner_text().splitlines() if line not in ("", "Copy")]
        assert shown == [line for line in text.splitlines() if line]


def test_a_table_splits_no_number(actor, page):
    answer_with(open_chat(page, actor.url), f"| year | price | what |\n|-|-|-|\n| 1810 | $1,250 | {'a long sentence ' * 60} |")
    lines = "cell => { const range = new Range(); range.selectNodeContents(cell); return range.getClientRects().length; }"
    assert each(page, ".answer td", lines)[:2] == [1, 1]


@pytest.mark.parametrize("ending", ["stops", "is closed"])
def test_a_second_tab_waits_for_an_answer_that_is_still_coming(actor, browser, ending):
    with browser.new_context() as context:
        first = open_chat(context.new_page(), actor.url)
        type_in(first, "one")
        second = open_chat(context.new_page(), actor.url)
        first.evaluate(STALL, chunk("Once upon"))
        first.get_by_label("Prompt").fill("two")
        button(first, "Send").click()
        expect(first.locator(".answer").last).to_have_text("Once upon")
        for tab in [second, open_chat(context.new_page(), actor.url)]:
            expect(tab.get_by_text("Another tab is getting an answer")).to_be_visible()
            expect(tab.locator(".question")).to_have_text(["one", "two"])
            expect(tab.get_by_text("Cut off")).to_be_hidden()
            expect(button(tab, "Send")).to_be_disabled()
        second.get_by_label("Prompt").fill("three")
        second.get_by_label("Prompt").press("Enter")
        expect(second.get_by_label("Prompt")).to_have_value("three")

        button(first, "Stop").click() if ending == "stops" else first.goto("about:blank")
        expect(second.locator(".answer").last).to_have_text("Once upon")
        expect(second.get_by_text("Stopped" if ending == "stops" else "Cut off")).to_be_visible()
        assert [content for _, content in type_in(second, "three")] == ["one", "".join(GREETING), "two", "Once upon", "three"]
        assert kept(second) == [["one", "two", "three"]]


def test_a_new_chat_outlasts_a_reload(actor, page):
    type_in(open_chat(page, actor.url), "one")
    button(page, "New chat").click()
    page.get_by_label("Prompt").fill("two")
    page.reload()
    expect(button(page, "Send")).to_be_visible()
    assert type_in(page, page.get_by_label("Prompt").input_value()) == [("user", "two")]
    page.reload()
    expect(page.locator(".question")).to_have_text(["two"])


def test_a_witness_is_shown_at_work_and_its_replacement_as_that(page):
    with Swarm() as swarm:
        peers = {name: swarm.serve("0..8", f"--step-ms 5 --name {name}") for name in ["Ada", "Ben", "Cy"]}
        gateway = swarm.gateway("--verify --draft none")
        with page.expect_response("**/swarm*") as picture:
            page.goto(gateway.url)
        for name in peers:
            expect(page.locator("#peers")).to_contain_text(name)
        page.get_by_label("Tokens").fill("4000")
        button(page, "Run").click()
        expect(page.locator("#progress")).to_contain_text("each")
        [hop] = each(page, "#hops g", "one => one.dataset.peer")
        at_work = lambda: {it["peer"] for it in page.request.get(picture.value.url).json()["peers"] if it["our_sessions"]}
        [witness] = until(lambda: at_work() - {hop})
        next(peer for peer in peers.values() if peer.peer == witness).kill()
        [spare] = [name for name, peer in peers.items() if peer.peer not in (hop, witness)]
        expect(page.locator("#story")).to_contain_text(f"Repaired: {spare} now confirms")
        expect(page.locator("#story")).not_to_contain_text("same peers")


def test_a_conversation_is_not_offered_to_a_gateway_s_other_swarm(actor, page, tmp_path):
    with Swarm(write_actor(tmp_path / "other", blocks=2)) as swarm:
        swarm.serve("0..2")
        url = swarm.gateway(f"--also {actor.args.split()[2]}").url
        type_in(open_chat(page, url), "secret")
        assert type_in(open_chat(page, f"{url}/swarms/2/"), "other") == [("user", "other")]
        expect(open_chat(page, url).locator(".question")).to_have_text(["secret"])
