# Inkling 2 thought although it was told not to

**Status:** fixed

**Found by** an independent test of the model families.

**How it showed.** `thinking: disabled` beside an effort gave the digest of the effort alone.

**Cause.** Its template has no switch, so "off" became the effort `none`, but only if the request named no effort. Mistral Medium 3.5's template is alike, and its switch did nothing at all.

**Fix.** `effort.rs` turns the switch into an effort for Inkling 2, and for any template that ignores the switch and lists `none` among its efforts. "Off" replaces the request's effort.

**Test.** `test_the_switch_works_where_a_template_has_only_efforts` in `tests/test_family_prompts.py`.

**Cost.** Up to four more renderings of a single question for a request that sets the switch.
