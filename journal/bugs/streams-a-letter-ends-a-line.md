# U+2028 in an answer broke the stream of Ollama's client

**Status:** fixed

**Found by** an independent test of the APIs.

**How it showed.** It raised `JSONDecodeError` in mid-answer.

**Cause.** JSON allows three letters in a string at which Python ends a line.

**Fix.** Every stream, `--json` and a batch's file write them as escapes.

**Test.** `test_no_letter_in_an_answer_ends_a_line_of_its_stream` in `tests/test_whole_answers.py`.

**Cost.** None.
