"""The dashboard loses nothing that was typed, and tells the truth when things go wrong."""

import json
import signal

import pytest
from actor import GREETING
from harness import Swarm
from playwright.sync_api import expect
from test_dashboard import CHROMIUM, boxes, browser, kept, open_chat, page, say, type_in  # noqa: F401

# ruff: noqa: F811

# The next answer gives these chunks, and then stays open until it is stopped.
STALL = """chunks => {
    const real = fetch;
    window.fetch = async (path, options) => {
        if (!path.endsWith("completions")) return real(path, options);
        window.fetch = real;
        return new Response(new ReadableStream({ start(stream) {
            stream.enqueue(new TextEncoder().encode(chunks));
            options.signal.onabort = () => stream.error(options.signal.reason);
        } }));
    };
}"""


def chunk(text, finish_reason=None):
    return f"data: {json.dumps({'choices': [{'token_ids': [1], 'delta': {'content': text}, 'finish_reason': finish_reason}]})}\n\n"


def button(page, name):
    return page.get_by_role("button", name=name)


def test_an_answer_whose_page_was_left_is_marked_as_cut_and_a_whole_one_is_not(actor, page):
    type_in(open_chat(page, actor.url), "one")
    page.evaluate(STALL, chunk("Once upon"))
    page.get_by_label("Prompt").fill("two")
    button(page, "Send").click()
    expect(page.locator(".answer").last).to_have_text("Once upon")
    page.reload()
    expect(page.locator(".answer")).to_have_text(["".join(GREETING), "Once upon"])
    expect(page.locator(".turn footer span")).to_have_count(2)
    assert ["Cut off" in text for text in page.locator(".turn footer span").all_inner_texts()] == [False, True]


def test_the_model_is_sent_each_question_that_the_page_does_not_mark_as_left_out(actor, page):
    open_chat(page, actor.url).evaluate(STALL, "")
    page.get_by_label("Prompt").fill("My name is Zed")
    button(page, "Send").dblclick()
    button(page, "Stop").click()
    expect(button(page, "Send")).to_be_visible()

    page.route("**/v1/chat/completions", lambda call: call.abort(), times=1)
    type_in(page, "lost")
    expect(page.locator(".turn footer").last).to_contain_text("not sent this question again")
    assert type_in(page, "Who am I?") == [("user", "My name is Zed"), ("assistant", ""), ("user", "Who am I?")]
    expect(page.locator(".answer").last).to_have_text("".join(GREETING))


def test_a_reload_before_the_first_word_is_no_failure_and_keeps_the_question(actor_folder, page):
    with Swarm(actor_folder) as swarm:
        peer = swarm.serve("0..8")
        open_chat(page, swarm.gateway().url).get_by_label("Prompt").fill("My name is Zed")
        peer.child.send_signal(signal.SIGSTOP)
        with page.expect_request("**/v1/chat/completions"):
            button(page, "Send").click()
        page.reload()
        peer.child.send_signal(signal.SIGCONT)
        expect(page.locator(".turn footer").last).to_contain_text("Cut off")
        assert type_in(page, "Who am I?") == [("user", "My name is Zed"), ("assistant", ""), ("user", "Who am I?")]


def test_no_typed_text_is_lost_to_a_failure_a_regeneration_or_a_reload(actor, page):
    type_in(open_chat(page, actor.url), "one")
    box = page.get_by_label("Prompt")
    box.fill("draft")

    def edit(text):
        button(page, "Edit").click()
        page.get_by_label("Your question").fill(text)

    page.route("**/v1/chat/completions", lambda call: call.abort(), times=1)
    edit("failed")
    say(page, button(page, "Save").click)
    edit("regenerated")
    say(page, button(page, "Regenerate").click)
    edit("reloaded")
    page.reload()
    expect(page.locator(".question")).to_have_text(["one"])
    expect(box).to_have_value("draft\n\nfailed\n\nregenerated\n\nreloaded")


def test_typed_text_and_unsaved_edits_pass_from_a_closed_tab_to_the_next_and_not_from_an_open_one(actor, browser):
    with browser.new_context() as context:
        first = open_chat(context.new_page(), actor.url)
        type_in(first, "one")
        first.route("**/v1/chat/completions", lambda call: call.abort())
        for text in ["failed", "open"]:
            button(first, "Edit").click()
            first.get_by_label("Your question").fill(text)
            if text == "failed":
                say(first, button(first, "Save").click)
        second = open_chat(context.new_page(), actor.url)
        expect(second.get_by_label("Prompt")).to_have_value("")
        second.get_by_label("Prompt").fill("typed")
        for tab in [first, second]:
            name = tab.evaluate("sessionStorage.entry")
            tab.close()
            (blank := context.new_page()).goto(f"{actor.url}/icon.svg")
            blank.evaluate("name => navigator.locks.request(name, () => {})", name)

        third = open_chat(context.new_page(), actor.url)
        expect(third.get_by_label("Prompt")).not_to_have_value("")
        typed = third.get_by_label("Prompt").input_value()
        assert sorted(typed.split("\n\n")) == ["failed", "open", "typed"]
        assert type_in(third, typed)[-1] == ("user", typed)
        third.close()
        expect(open_chat(context.new_page(), actor.url).get_by_label("Prompt")).to_have_value("")


def test_typed_text_outlasts_the_browser(actor, browser, tmp_path):
    for expected in ["Tell me about lanternfish.", "Half a thought"]:
        with browser.browser_type.launch_persistent_context(tmp_path, executable_path=CHROMIUM) as context:
            box = open_chat(context.new_page(), actor.url).get_by_label("Prompt")
            expect(box).to_have_value(expected)
            box.fill("Half a thought")


def test_a_deletion_can_be_undone(actor, page):
    type_in(open_chat(page, actor.url), "one")
    button(page, "Delete").click()
    assert kept(page) == []
    button(page, "Undo").click()
    page.reload()
    expect(page.locator(".question, .answer")).to_have_text(["one", "".join(GREETING)])


@pytest.mark.parametrize("wrong", ["barley", "s\u0435same", "sesame\u200b"])
def test_a_locked_page_keeps_the_question_out_of_its_address_and_gives_another_try(swarm, page, wrong):
    swarm.serve("0..8")
    page.goto(url := swarm.gateway("--api-key sesame").url + "/")
    expect(page.locator("#health")).to_have_text("Locked")
    page.get_by_label("Prompt").fill("a secret")
    button(page, "Run").click()
    expect(page.get_by_label("API key")).to_be_focused()
    for key, health in [(wrong, "Locked: wrong key"), ("sesame", "All 8 blocks are held")]:
        page.get_by_label("API key").fill(key)
        button(page, "Unlock").click()
        expect(page.locator("#health")).to_have_text(health)
    assert page.url == url and page.get_by_label("Prompt").input_value() == "a secret"


def test_the_page_says_that_its_gateway_is_silent(swarm, page):
    swarm.serve("0..8")
    gateway = swarm.gateway()
    page.goto(gateway.url)
    for health, then in [("All 8 blocks are held", signal.SIGSTOP), ("No answer from the gateway", signal.SIGCONT)]:
        expect(page.locator("#health")).to_have_text(health)
        gateway.child.send_signal(then)
    expect(page.locator("#health")).to_have_text("All 8 blocks are held")


def test_the_second_click_of_a_double_one_kills_nobody(swarm, page):
    page.goto(swarm.up("--peers 3").url)
    expect(button(page, "Kill")).to_have_count(3)
    first, last = (row.get_attribute("data-peer") for row in page.locator("#peers tr").all()[::2])
    with page.expect_request(lambda call: call.method == "DELETE") as call:
        for peer, clicks in [(first, 2), (last, 1)]:
            page.locator(f"tr[data-peer='{peer}'] button").dispatch_event("click", {"detail": clicks})
    assert call.value.url.endswith(last)


def test_an_answer_keeps_its_lines(actor, page):
    text = "Roses\nare red\n\n<ul>\n  <li>a</li>\n</ul>"
    page.route("**/v1/chat/completions", lambda call: call.fulfill(body=chunk(text, "stop") + "data: [DONE]\n\n"))
    type_in(open_chat(page, actor.url), "one")
    assert all(part in page.inner_text(".answer") for part in text.split("\n\n"))


def test_an_answer_keeps_the_signs_that_are_no_markup(actor, page):
    parts = ["2*3*4 = 24", "Call __init__ first", r"del C:\Users\*.txt", "As [1] says", "[1]: https://a.example/one"]
    text = "\n\n".join([*parts, "**Bold**, *slanted* and `code`"])
    page.route("**/v1/chat/completions", lambda call: call.fulfill(body=chunk(text, "stop") + "data: [DONE]\n\n"))
    type_in(open_chat(page, actor.url), "one")
    expect(page.locator(".answer p")).to_have_text([*parts, "Bold, *slanted* and code"])
    expect(page.locator(".answer :is(strong, em, code, a)")).to_have_text(["[1]", "Bold", "*slanted*", "code"])


def test_a_list_shows_the_numbers_that_were_written(actor, page):
    text = "2024. A good year\n\n1999. Older\n\n1000000. Later"
    page.route("**/v1/chat/completions", lambda call: call.fulfill(body=chunk(text, "stop") + "data: [DONE]\n\n"))
    type_in(open_chat(page, actor.url), "one")
    nodes = page.context.new_cdp_session(page).send("Accessibility.getFullAXTree")["nodes"]
    assert [node["name"]["value"] for node in nodes if node["role"]["value"] == "ListMarker"] == ["2024. ", "1999. ", "1000000. "]


def test_an_answer_that_is_cut_short_replaces_no_whole_one(actor, page):
    type_in(open_chat(page, actor.url), "one")
    page.get_by_label("Tokens").fill("1")
    say(page, button(page, "Regenerate").click)
    assert kept(page) == [["one"], ["one"]]


def test_what_is_typed_and_asked_before_the_gateway_s_first_answer_is_obeyed(gateway, page):
    held = []
    page.route("**/swarm", lambda call: call.continue_() if held else held.append(call))
    page.goto(gateway.url)
    while not held:
        page.wait_for_timeout(20)
    page.get_by_label("Tokens").fill("3")
    button(page, "Run").click()
    held[0].continue_()
    expect(page.locator("#story")).to_contain_text("Done")
    assert len(page.inner_text(".answer").split()) == 3


def test_a_default_does_not_run_into_what_is_being_typed(gateway, page):
    held = []
    page.route("**/swarm", lambda call: call.continue_() if held else held.append(call))
    page.goto(gateway.url)
    while not held:
        page.wait_for_timeout(20)
    page.get_by_label("Tokens").focus()
    held[0].continue_()
    expect(page.locator("#health")).to_have_text("All 8 blocks are held")
    page.keyboard.type("3")
    with page.expect_request("**/v1/completions") as call:
        button(page, "Run").click()
    assert (call.value.post_data_json["max_tokens"], call.value.post_data_json["temperature"]) == (3, 0.8)


def with_picture(page, change):
    """Has the page see the swarm as `change` leaves it."""

    def answer(call):
        picture = call.fetch().json()
        change(picture)
        call.fulfill(json=picture)

    page.route("**/swarm", answer)


def test_a_question_that_waits_for_a_holder_says_so(actor, page):
    open_chat(page, actor.url).evaluate(STALL, "")
    with_picture(page, lambda picture: picture.update(peers=[peer for peer in picture["peers"] if peer["blocks"] == [0, 4]]))
    button(page, "Send").click()
    expect(page.locator("#try")).to_contain_text("Waiting: nobody holds 4..8")
    button(page, "Stop").click()
    expect(page.locator("#try")).not_to_contain_text("Waiting")
    page.unroute_all(behavior="ignoreErrors")


def test_unverified_blocks_and_liars_are_shown(actor, page):
    notices = [{"event": "unverified", "blocks": [[4, 8]]}, {"event": "liar", "peer": "12D3KooWLiar"}]
    events = "".join(f": {json.dumps(notice)}\n\n" for notice in notices) + chunk("Hi", "stop") + "data: [DONE]\n\n"
    open_chat(page, actor.url).evaluate(STALL, events)
    button(page, "Send").click()
    expect(page.locator("#story")).to_contain_text("its arithmetic is wrong")
    expect(page.locator(".turn footer .bad")).to_have_text("Blocks 4..8 were not verified")


def test_a_hop_is_drawn_only_while_its_peer_holds_it_and_its_chat_is_open(actor, page):
    type_in(open_chat(page, actor.url), "one")
    expect(page.locator("#hops g")).to_have_count(2)
    with_picture(page, lambda picture: [peer.update(blocks=[0, 4]) for peer in picture["peers"]])
    expect(page.locator("#hops g")).to_have_count(1)
    button(page, "New chat").click()
    expect(page.locator("#route")).to_be_empty()
    expect(page.locator("#hops g")).to_have_count(0)
    page.unroute_all(behavior="ignoreErrors")


def test_a_peer_is_found_in_any_case(actor, page):
    open_chat(page, actor.url).get_by_label("Find peers").fill("aDA")
    expect(page.locator("#peers tr td:first-child span")).to_have_text(["Ada"])


def test_the_links_of_an_unlocked_page_work(swarm, page):
    swarm.serve("0..8")
    page.goto(swarm.gateway("--api-key secret").url)
    page.get_by_label("API key").fill("secret")
    button(page, "Unlock").click()
    with page.expect_popup() as popup:
        page.get_by_role("link", name="Metrics").click()
    expect(popup.value.locator("body")).to_contain_text("relay_gateway_tokens_total")


def test_on_a_phone_no_button_covers_code(actor, page):
    page.set_viewport_size({"width": 390, "height": 800})
    type_in(open_chat(page, actor.url), "lanternfish")
    [copy], [code] = boxes(page, "pre button"), boxes(page, "pre code")
    assert copy["bottom"] <= code["top"]


def test_on_a_phone_kill_is_in_view(swarm, page):
    page.set_viewport_size({"width": 390, "height": 800})
    page.goto(swarm.up("--peers 2").url)
    expect(page.locator("#peers button")).to_have_count(2)
    assert all(box["right"] <= 390 for box in boxes(page, "#peers button"))


def test_no_chart_covers_its_tile_s_details(actor, page):
    page.set_viewport_size({"width": 1280, "height": 800})
    type_in(open_chat(page, actor.url), "one")
    [chart], [details] = boxes(page, "#rate svg"), boxes(page, "#rate small")
    assert chart["bottom"] <= details["top"]


def test_a_question_that_is_entered_while_the_page_connects_joins_no_unseen_conversation(actor, page):
    type_in(open_chat(page, actor.url), "one")
    held = []
    page.route("**/swarm", lambda call: held.append(call))
    with page.expect_request("**/swarm"):
        page.reload()
    page.get_by_label("Prompt").fill("two")
    page.get_by_label("Prompt").press("Enter")
    page.unroute_all(behavior="ignoreErrors")
    expect(page.locator(".question")).to_have_text(["two"])


def test_while_the_gateway_is_down_the_warning_stays_and_the_chat_is_legible(actor, page):
    type_in(open_chat(page, actor.url), "one")
    held = []
    page.route("**/swarm", lambda call: (held.append(call), len(held) == 1 and call.abort()))
    expect(page.locator("#health")).to_have_text("No answer from the gateway")
    page.get_by_label("Find peers").fill("ada")
    assert page.locator("#peers tr").count() == 1 and page.inner_text("#health") == "No answer from the gateway"
    opacity = "function seen(one) { return one ? getComputedStyle(one).opacity * seen(one.parentElement) : 1 }"
    assert page.eval_on_selector(".answer", opacity) == 1 > page.eval_on_selector("#peers", opacity)
    page.unroute_all(behavior="ignoreErrors")


def test_a_question_names_the_holder_that_verifying_lacks_and_outlasts_the_gateway_s_refusal(swarm, page):
    for blocks in ["0..4", "0..4", "4..8"]:
        swarm.serve(blocks)
    page.goto(swarm.gateway("--verify --stall-timeout 1").url)
    expect(page.locator("#health")).to_have_text("Verifying needs one more holder of 4..8")
    page.get_by_label("Tokens").fill("3")
    button(page, "Run").click()
    expect(page.locator("#hindrance")).to_have_text("Waiting: verifying needs one more holder of 4..8")
    expect(page.locator("#story")).to_contain_text("Still waiting")
    swarm.serve("4..8")
    expect(page.locator("#story")).to_contain_text("Done")
    assert len(page.inner_text(".answer").split()) == 3


def test_conversations_that_begin_alike_can_be_told_apart(actor, page):
    open_chat(page, actor.url).get_by_label("Tokens").fill("1")
    page.get_by_label("Temperature").fill("0.75")
    type_in(page, "one")
    for _ in range(2):
        say(page, button(page, "Regenerate").click)
    expect(page.locator("#chats option")).to_have_text(["(3) one", "(2) one", "one"])


def test_a_full_context_and_a_changed_key_are_told_in_a_person_s_words(actor_folder, page):
    with Swarm(actor_folder) as swarm:
        swarm.serve("0..8")
        page.goto(swarm.gateway("--api-key sesame").url)
        page.get_by_label("API key").fill(" sesame ")
        button(page, "Unlock").click()
        expect(button(page, "Send")).to_be_visible()
        type_in(page, "one two " * 100_000)
        expect(page.locator(".turn footer").last).to_contain_text("Shorten it, or start a new chat")
        page.evaluate("sessionStorage.setItem('key', 'barley')")
        type_in(page, "one")
        expect(page.locator(".turn footer").last).to_contain_text("Enter another at the top of the page")
        expect(page.get_by_label("API key")).to_be_visible()


def test_thoughts_can_be_read_while_they_are_streamed(actor, page):
    thought = {"choices": [{"token_ids": [1], "delta": {"reasoning_content": "Let me <b>see"}}]}
    open_chat(page, actor.url).evaluate(STALL, f"data: {json.dumps(thought)}\n\n" * 2)
    button(page, "Send").click()
    page.get_by_text("Thoughts").click()
    expect(page.locator(".thoughts p")).to_have_text("Let me <b>see" * 2, use_inner_text=True)
    expect(page.locator(".answer")).to_be_empty()
    expect(button(page, "Stop")).to_be_visible()
