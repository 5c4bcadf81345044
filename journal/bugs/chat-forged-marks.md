# One message could hide the loss of another

**Status:** fixed

**How it showed.** With a template that drops a second system message, a user's text or a tool's result that held that message's mark made the gateway leave it out, as before G3's fix.

**Cause.** Every mark began with the same digits, which anybody could read in the source.

**Fix.** Those digits are now a hash of the whole chat, which no part of it can hold.

**Test.** `a_message_that_holds_the_marks_of_another_chat_hides_no_loss` in `crates/chat/src/chat/layout.rs`.

**Attacked.** Only by reading. A chat would have to hold 64 bits of its own hash, and could then only hide a loss from its own sender.

**Cost.** One hash for each prompt.
