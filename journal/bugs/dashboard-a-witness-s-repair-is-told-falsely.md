# The dashboard told a witness's repair falsely, split numbers in tables, and forgot a new chat

**Status:** fixed

**Found by** an independent test of the dashboard.

**How it showed.** When a witness was killed, the page said "replayed into the same peers", and witnesses had 0 sessions. Beside a long cell, `1810` took two lines. After New chat and a reload, the draft stood under the last conversation.

**Cause.** The page and `activity.rs` ignored `witness` events. Cells inherited `overflow-wrap: anywhere`. A new chat has no id to remember.

**Fix.** A repair is told once its witnesses are known, and they count as at work. Cells wrap only between words. A tab remembers that a new chat was asked for.

**Test.** `tests/test_dashboard_truth.py`.

**Cost.** None.
