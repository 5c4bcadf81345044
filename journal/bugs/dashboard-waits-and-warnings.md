# The page hid warnings, and gave up a question that waited for a holder

**Status:** fixed

**How it showed.** A search replaced the warning of a silent gateway, and the chat faded with the stale figures. Under `--verify`, one holder showed as healthy. A question failed after 27 s of a hole. Conversations had the same title, and errors spoke of fields and headers.

**Cause.** The page drew its header from an old picture, did not know the gateway's setting, and passed refusals on as they came.

**Fix.** Each is mended in the page. It asks again while a question has no token and is refused as `no_holder`, until the user stops it.

**Test.** The last five in `tests/test_dashboard_faults.py`.
