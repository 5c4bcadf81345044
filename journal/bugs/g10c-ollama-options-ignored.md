# G10c. Some of Ollama's options were neither obeyed nor refused

**Status:** fixed

**How it showed.** `repeat_last_n: 0` left the penalty on, and `penalize_newline` was ignored.

**Cause.** Options became plain fields, and a field that no table knows is only named in a header. An option also replaced a field of the same name in
silence.

**Fix.** An option that nobody takes is refused, unless it is known to change nothing. `repeat_last_n: 0` turns the penalties off. A window that is
shorter than the session, or `penalize_newline: false`, is refused if there is a penalty for it to change. So is a setting that is given twice with
different values.

**Test.** `test_ollama_s_window_for_penalties_is_obeyed_or_refused` in `tests/test_fields.py`.

**Attacked.** Read beside each API's reader, and the stock clients' tests were run. Nothing was found.

**Cost.** A client that sends a penalty together with `repeat_last_n: 64` is now refused, and told what to send.
