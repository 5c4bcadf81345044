# A cut between a handshake and its first answer is noticed late

**Status:** open (other)

**Only** in rare cases.

**How it showed.** A connection that is cut just after its handshake is not dialed beside, as other silent ones are.

**Cause.** Read in the code, and not traced in a real cut. A channel is watched for silence from the first message that is sent on it. Those that waited for its dial are handed over as bytes, and do not count.

**Tried.** Nothing yet. The dial would have to pass on its address and the questions that are to be repeated.

**Test.** `a_question_that_waited_for_its_dial_is_watched_for_silence` in `crates/net/src/wire/dial.rs`, expected to fail.

**Known issue.** If a cut begins just after a handshake, that connection is not replaced until another message is sent on it, or it times out after 8 s.
