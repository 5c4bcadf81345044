# G6. One overlong message deleted all of the dashboard's conversations

**Status:** fixed

**How it showed.** After a paste of 5 MB the browser's storage was empty, and nothing said so. The 51st conversation also deleted the first.
Regenerate on an early answer saved the cut conversation at once, so with the gateway down that answer and all later turns were lost.

**Cause.** `save` forgot one conversation after another until the new one fitted, even where it never could. `ask` saved before anything had come.

**Fix.** The page removes no conversation by itself. What does not fit is not saved, the page says so, and the entry stays as it was. A message that
is too long to send is left out. Edit and Regenerate leave the old conversation in the list, unless only its last turn is replaced and the new answer
is whole. If nothing comes, the old one is shown again.

**Test.** `test_a_full_storage_loses_nothing_and_the_page_says_what_is_not_saved` and `test_regenerating_loses_no_turn` in `tests/test_dashboard.py`.

**Attacked.** A reload in mid-answer doubled the conversation: see `gateway-reload-doubles-a-conversation.md`. By reading, no order of two tabs' saves, loads
and deletions loses a turn.

**Cost.** A user whose storage is full (about 5 MB) must delete conversations by hand.
