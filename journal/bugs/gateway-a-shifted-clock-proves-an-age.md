# A container's shifted clock could prove a false age, and a stored response was lost

**Status:** fixed

**How it showed.** Found by attacking [the proof of a response's age](gateway-a-leap-just-before-a-stop.md). A real gateway stored a response and was killed. The file was made 400 days old, as by a leap of the date.
The next gateway ran under `unshare --time --monotonic 2700000`, and removed the response at once.

**Cause.** Two readings of the monotonic clock were compared if they had the same boot id. A time namespace, as a restored container has, shifts that clock and keeps the id.

**Fix.** The namespace's shift is part of the clock's name, so a shifted clock counts as another boot's (`gateway/src/response_ages.rs`).

**Test.** `a_clock_that_is_shifted_is_not_compared_with_the_machine_s` in that file.

**Attacked.** Independently, by reading, and by running the file's tests. Under `unshare --time --monotonic 2700000 --fork` the kernel does show the shift in the file that is read. No false age was found.
Where that file cannot be read, the clock is named by its boot alone, as before. The case with two real gateways was not run again.

**Cost.** The time between two gateways whose clocks are shifted differently does not count, so a response is kept that much longer.
