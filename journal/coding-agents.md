# Coding agents at their defaults

## The problem

Claude Code and Codex never got an answer to a long prompt, and much of what they send was refused. We ran Claude Code 2.1.361, Codex 0.177.4 and OpenCode 1.19.5, in a network namespace, first against a
scripted server that recorded their requests.

## What counts as life

The server sent one kind of event every 3 s for 40 minutes, and then an answer.

| client | event | outcome |
| --- | --- | --- |
| Claude Code | a comment | hung up after 600 s, twice. Then it asked with no stream, and hung up every 300 s |
| Claude Code | `ping` | the same |
| Claude Code | `message_delta` with no stop reason | answered |
| Claude Code | an empty `text_delta` | answered |
| Codex | `response.in_progress` | answered |
| OpenCode | a comment, or an empty chunk | answered |

`ping` is Anthropic's own keep-alive, and we had already written it when this showed that it does not count. We chose the empty delta, since a client may well take `message_delta` for the end. A delta needs an open
block, so the gateway opens the kind that is likely to come first. A wrong guess leaves an empty block.

An answer that is not streamed has no events, and nginx gives it 60 s. Spaces before the JSON cost the status of a later failure, so they begin only after 45 s, and not in a stall.

Through nginx at its defaults, with one peer that takes 22 ms a token and a scripted model, each ran a command and reported its output: Claude Code after 1,070 s, Codex after 870 and OpenCode after 737.
A whole answer came after 133 s.

## A retry after a hang-up

The report was a 503 from an idle swarm. It came from a retry that believed its whole prompt cached, and had been mended by the time we looked: 18 runs of 18 were answered. But a sweep over the share that
was done, the pause and the number of peers showed two ways to lose the work, both because a peer's load still counted the session that had hung up.

| prompt of 6,000 tokens | before | after |
| --- | --- | --- |
| three equal peers, 20% done: the planner took an idle one | 180 s, none reused | 145 s, 1,216 reused |
| one peer, about 87% done, asked again at once: the check for a late start turned the chain down | 62 s, none reused | 8 s, 5,248 reused |

We first took the second for a race between the hang-up and the retry, and made a request wait up to 1 s for an older twin to end. That did not cure it. It stays, since a proxy may well deliver the two in that order, but
we have not seen that. Recounting the peer's load at the close would come too late for a retry that is planned at once.

The same check freed the KV cache of an ordinary follow-up that it turned down. [That is now kept](long-contexts.md).

## What they send

- **Deferred tools.** Claude Code puts a tool that its search has found in the middle of `tools`. Listed there, it would cost the whole prefix. So it is defined in the search's result, and only the grammar gets it.
- **Late system messages.** Templates move them to the top, drop them or refuse them. The layout's marks show which. After a tool's result one joins that result, since a user's turn makes Qwen3's template drop earlier thoughts.
- **Pictures.** Anthropic's wording of the refusal makes Claude Code drop one, but helps no other client. A note in its place helps all. A question about a picture is still refused, as an answer would be invented.
- **Custom tools** are functions with one text. Their Lark grammar would have to hold inside a JSON string, so it is only shown. Chat completions do not take them.
- **A prompt that is too long.** Codex and OpenCode know our code. Claude Code looks for Anthropic's words.

A gateway could remember which tools a conversation began with, and so spare the prefix when an ordinary tool is added. But a prompt would then depend on more than its request, and `relay reference` could not check it.
