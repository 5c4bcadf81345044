# DeepSeek V4 from a folder is not told how hard to think

**Status:** open (answers)

**Found by** an independent test of the model families.

**How it showed.** An effort turns its thoughts on, but `low` and `max` give the same prompt. Its publisher's program begins a prompt with a paragraph for the greater efforts.

**Cause.** The folder has a program in the place of a template, and ours writes only the same markup.

**Tried.** Public copies of that program were compared. The first release has one paragraph, for `max`. The later one gives that paragraph to `high`, and has another for `max`. Nothing that we read of a folder is sure to tell the two apart, and a paragraph in our own words is not what the model was trained on. Any change to our template also changes the model's identity. A template in the folder is obeyed, with its efforts.

**Test.** `test_deepseek_v4_from_a_folder_is_told_of_its_greatest_effort` in `tests/test_family_prompts.py`, which is expected to fail.

**Cost.** None.

**Known issue.** DeepSeek V4 from a folder thinks alike at every effort but `none`. Use a GGUF file that has a template, or put a `chat_template.jinja` into the folder.
