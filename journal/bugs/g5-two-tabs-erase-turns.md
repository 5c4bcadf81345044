# G5. Two tabs of the dashboard erased each other's turns

**Status:** fixed

**How it showed.** Ask in one tab, open a second and ask twice, then ask in the first. The second tab's two turns were gone for good.

**Cause.** A new tab opens the latest conversation. Each tab kept its own copy, and wrote that over the one entry.

**Fix.** An entry is never written twice: each save makes a new one, and removes the one that it follows. Comparing stamps before a write would not
do, since a browser gives tabs no lock and tells each of the others' writes late. An idle tab follows the other's saves, and two that go on at once
end with a conversation each.

**Test.** `test_two_tabs_lose_none_of_each_other_s_turns` in `tests/test_dashboard.py`.

**Attacked.** A reload in mid-answer doubled the conversation: see `gateway-reload-doubles-a-conversation.md`. By reading, no order of two tabs' saves, loads
and deletions loses a turn.

**Cost.** None. Old entries are read as before.
