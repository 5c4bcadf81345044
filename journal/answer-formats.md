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
