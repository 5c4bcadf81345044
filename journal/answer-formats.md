# Answer formats

**One description of an answer's markup, `AnswerFormat`, gives both its grammar and its reader.** Calls are still learnt from the
chat template. Only gpt-oss's harmony and the tags of thoughts are written down. We use no parser library.

## The problem

An outside audit taught tiny models one answer each, in a family's real markup and under its real template, and served them. Of eight
answers, one came back right. gpt-oss said `analysisUser wants weather.assistantfinalIt rains.`, and with tools our grammar
forbade the tokens that end its thoughts. Qwen3's thoughts were in `content`. The calls of DeepSeek and Qwen3-Coder, and Llama 3.3's with a
`type`, were not taken as calls. Now all eight come back right.

## Options

| option | why not |
| --- | --- |
| `openai-harmony` 0.0.8 | it downloads its own vocabulary at run time, and brings `reqwest` and `image` |
| `dynamo-parsers` 11 | it depends on `openai-harmony`, tokio and a Python parser |
| `tool-parser` 1.10 | its parsers are async and need tokio, which `model` does without; it has none for harmony |
| `reasoning-parser` 1.10 | no harmony; and it holds back a partial tag only if that is all of its buffer, so `Hm.</th` goes out as thoughts |
| a table of families, written by hand | a fine-tune may change its template, and the template is what the model was trained on |

We read these crates' manifests and some of their source, and ran none. They parse what a free model wrote. We also constrain it, and a reader that
disagrees with the grammar about where a call begins would pass on a call that nothing checked. So both come from one description, and a test feeds
the reader random walks through each grammar. The hard parts remain libraries: llguidance and minijinja.

## What was decided

- **The probe also learns arguments in tags**, by comparing a call that has a string and a number with one that has no arguments. Among the 82 templates
  that ship with llama.cpp, 14 more now get their own format in place of our generic one, such as Qwen3-Coder, GLM-4.6 and DeepSeek V3.2.
- **A template that writes calls but lists no tools keeps its format**, and we list the tools in the system message. That was all that DeepSeek V3.1 lacked.
  R1's template writes a second, empty turn unless a call's content is null, so the probe tries both. Another of its versions ends a turn only after a second call.
- **A plain chat has no grammar**, since that would take sampling off the ring. So the readers of thoughts accept any text.
- **The prompt says where an answer starts.** R1's template opens the thoughts itself, and Qwen3's closes them to turn thinking off.
- **Anthropic's API does not turn thinking off when `thinking` is left out.** The same conversation then gives the same tokens in all three APIs.

## What falls short

- Kimi K2 puts a counter after each name, and GLM-4.7 puts nothing between a name and the first tag. `CallFormat` can describe neither, so both get the generic format.
- Arguments in tags must come in the schema's order, as in JSON. A parameter that may be a string or a number is written as JSON, so its strings need quotes.
- No trained model of these families was run. How often a real one strays from its markup is not known.

## A wrong guess

We first spelt out the tags of thoughts wherever they came, so a stray `</think>` in an answer reached the user. With no grammar, control tokens
after the thoughts are now dropped like any other. Under a grammar they must stay, because it has counted their letters.

## Corner cases

- Where a marker such as `<tool_call>` or `</think>` is a token of its own, only that token counts. Spelt in other tokens, as in a quotation, it is text.
- Under `tool_choice: "none"` no call can begin. A model that has no marker of its own for calls is also asked for words, in a last system message.
- If the template does not list the tools, as DeepSeek's do not, the gateway lists them in the system message.
- No message, call or function is left out. Where a template would drop or refuse one, the gateway lays the conversation out in another way: it joins system messages or
  makes them the user's, joins the assistant's messages or adds an empty one, gives each call a turn, lists the tools itself, or writes calls as text. If nothing helps, the request is refused.
- A turn's results are shown in the order of its calls, which they name by id or else by tool. One that would still pass for another call's, as when an earlier call has no result, begins with `[result of NAME(ARGUMENTS)]`.
- Arguments in the history that are no JSON object, as after a call that was cut short, are shown to the model as `{"invalid_arguments": TEXT}`.
- Where arguments are written in tags, a string has no quotes. A text such as `7` or `null` is read as JSON if that follows the schema, and else as a string. `None`, `True` and `False`
  count as JSON if the template writes them, and so do lists and objects such as `['a', None]`. If a parameter may be a list or an object, or a string that begins like one, only the validator checks what it holds.
- A turn may end without closing its thoughts. Valid calls at that end are returned as calls. Under a schema or a forced call it cannot, and a call's opening ends the thoughts instead.
