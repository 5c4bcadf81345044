# The audit's intruder sent adverts that no node could read

**Status:** fixed

**Found by** an independent test of the core.

**How it showed.** No node ever probed the holder that the intruder posed as. So its boasts, inventions, forgeries and thefts reached none of the guards that they are there to try.

**Cause.** A `Load` had grown by three numbers, and the intruder's had not. Nodes closed the connection, and `impostor` checked only that something had been sent.

**Fix.** The intruder writes today's `Load`.

**Test.** The world `impostor` fails unless a node pings the poser.

**Cost.** None.
