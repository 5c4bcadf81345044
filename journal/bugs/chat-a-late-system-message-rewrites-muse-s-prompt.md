# With Muse Glimmer, a late system message rewrote the prompt, and a change of effort was undone

**Status:** fixed

**Found by** an independent test of the model families.

**How it showed.** Without a first system message, a late one removed the prompt's start, so nothing came from the KV cache. With one, it repeated all tools. A change to a low effort read `Reasoning: low`, and then `Reasoning strength: high.`

**Cause.** Its template writes the effort and the tools after every system message, and a first one of its own only if there is none. We looked only at whether a late message was moved. A change of effort had gpt-oss's words for every family.

**Fix.** A made-up conversation is rendered with a late system message and without. If its start differs, or the tools or the effort come again, late messages become the user's. To judge the real conversation was weighed, but a later turn could then change how an earlier one is laid out. Muse is told of a change in its own words.

**Test.** `test_a_late_system_message_adds_only_itself_to_muse_s_prompt` and the next test in `tests/test_family_prompts.py`.

**Cost.** Two more small renderings for a chat with a late system message.
