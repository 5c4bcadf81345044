# Beside a chat, the dashboard hid each peer's speed, device and contribution

**Status:** fixed

**How it showed.** With any chat model, three columns of the list of peers were missing, however wide the window was.

**Cause.** The chat takes half of the page, and the columns were hidden to make the table fit the other half.

**Fix.** There a peer's id and device go on a second line, and the columns are as wide as their contents.

**Test.** `test_beside_a_chat_it_still_shows_each_peer_s_speed_and_what_it_has_given` in `tests/test_dashboard.py`.

**Cost.** Rows are taller.
