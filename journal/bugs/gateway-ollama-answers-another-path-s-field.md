# Ollama's paths answered another path's field with 200 and nothing

**Status:** fixed

**Found by** a check of what other projects' users report.

**How it showed.** `messages` at `/api/generate`, and `prompt` at `/api/chat` or `/api/embed`, got an empty answer.

**Cause.** A request without the path's own field was taken for a wish to load the model, before its other fields were judged.

**Fix.** It is that only if it has no text in any of those fields. Otherwise it gets 400, which names the field.

**Test.** `test_ollama_s_paths_take_no_other_path_s_text_for_a_wish_to_load_the_model` in `tests/test_fields.py`.

**Cost.** None.
