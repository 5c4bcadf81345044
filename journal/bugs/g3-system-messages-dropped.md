# G3. With some templates, system messages were left out of the prompt

**Status:** fixed

**How it showed.** Of `system, developer, developer, user`, as Codex sends, gpt-oss was shown only the first and DeepSeek R1 only the last, and so no tools.
gpt-oss also lost a turn's second call, Mistral Nemo its system message after a tool's result, and Llama 3, Mistral and Hermes the words before a call.

**Cause.** A conversation was rewritten only if its template raised an error, and these raise none.

**Fix.** `chat/layout.rs` first renders a copy in which each message, call and tool ends with a numbered mark. While a mark is missing, it takes a plainer layout:
the words before a call are written in by us, each call gets a turn with its result, the tools go into the system message, system messages are joined or become the user's, and at last
calls are spelt out as text. If a mark is still missing, the request is refused with the message's number. Thoughts stay the template's business.

Four conversations went through the 82 templates in llama.cpp's tree, before and after. No prompt that was whole changed, none lacks a part now, and none is newly refused.

**Test.** `whatever_a_template_would_leave_out_is_shown_in_another_way` and the tests beside it, in `crates/chat/src/chat/layout.rs`.

**Attacked.** Messages full of tags such as `</think>` and `<tool_response>` went through the 82 templates. Only an assistant's words before `</think>` were left out, which those templates take for thoughts.
Marks could be forged (`chat-forged-marks.md`), and broken arguments were emptied (`chat-broken-arguments-emptied.md`).

**Cost.** Each prompt is rendered at least twice. Prompts that lacked a part now differ from transformers', which drops it too.
