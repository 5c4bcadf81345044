# Storing each turn once

**Decision.** A response is still stored with its whole conversation, but its texts are cut into chunks by their content, and a key's responses share equal chunks.
Each chunk is a file. No response rests on another. Where anybody can make up keys, none may store more than it leaves free.

## The problem

Each response's file held its whole conversation. So 30 turns of 1 kB took 0.6 MB, and 300 took 54 MB. About 25 conversations of 200 turns of 2 kB filled the 1 GiB,
which on a gateway without `--api-key` was everybody's.

`previous_response_id` is only one way to get there. Storing is the default, so a client that sends its whole history with each turn does the same. That client may also
drop its oldest turns, put the time in its first message, or send the transcript as one text.

## Options

Only the last was built. The others were judged by reading.

| option | for | against |
| --- | --- | --- |
| a file names the response before it | least code | helps only `previous_response_id`. A deleted response must linger for its descendants, also for one that is still being generated |
| runs of items, named by the hash of the conversation so far | also finds a history that is sent again | a change near the start shares nothing after it, so a trimmed history is stored again each turn |
| a file for each item | exactly once | the list of names grows with the square. 9,000 short messages take 9,000 syncs |
| chunks in SQLite | transactions, no wasted blocks | deleting needs room for a journal, so it fails on a full disk. One writer at a time, and one file to damage |
| **chunks as files** | any repeated passage is shared. Deleting only unlinks. Migration is one rename | a sweep reads all of a key's responses; a sync for each 2.6 kB of new text |

FastCDC makes the cuts. A 2 MB conversation has about 800 chunks, and a list of them in each response would grow with the square again. So runs of names are chunks too,
cut by their hashes, which makes a tree. What follows a text's last cut stays in the response's own file. A turn is therefore repeated until a cut falls behind it,
within 4 kB, and a short response has no chunks.

## The size of a chunk

A model of the store, without the lists, was given 300 turns of 1 kB of words: 0.36 MB. It counts blocks of 4 kB, in MB.

| least, aim and most bytes | goes on | first message changes | last 100 turns | all in one request |
| --- | --- | --- | --- | --- |
| 256, 1,024, 4,096 | 2.33 | 3.55 | 3.67 | 1.07 |
| **1,024, 2,048, 4,096** | 1.98 | 3.19 | 3.21 | 0.57 |
| 2,048, 2,048, 4,096 | 1.94 | 3.15 | 3.32 | 0.51 |
| 2,048, 3,072, 4,096 | 2.04 | 3.28 | 4.58 | 0.40 |
| 2,048, 4,096, 16,384 | 2.53 | 3.75 | 4.44 | 0.52 |
| 4,096, 8,192, 32,768 | 3.31 | 5.71 | 6.31 | 0.44 |

The responses' own files take 1.2 MB at least, at one block each.

## Measured

`scripts/measure-store.py RELAY TURNS LETTERS`, once each, on three cores of a busy Xeon with ext4. Each cell has 4fe21244 and then this design.
The second is a build in the dev profile, so compare what storing adds to a turn, and take no note of a few milliseconds in the long ones.

| turns × letters | MB | MB in blocks | a turn, not stored, ms | stored, ms | `GET`, ms | `DELETE`, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 20 × 50 | 0.07 → 0.06 | 0.11 → 0.09 | 1.9 → 1.9 | 2.8 → 2.8 | 0.2 → 0.3 | 0.6 → 0.8 |
| 30 × 1,000 | 0.58 → 0.13 | 0.63 → 0.20 | 5.8 → 6.7 | 6.9 → 8.7 | 0.3 → 0.6 | 0.7 → 1.6 |
| 300 × 1,000 | 54.0 → 1.29 | 54.6 → 2.04 | 59 → 65 | 61 → 66 | 0.5 → 0.5 | 1.0 → 6.3 |
| 100 × 9,000 | 46.5 → 1.28 | 46.7 → 2.06 | 135 → 150 | 138 → 164 | 0.7 → 0.5 | 1.2 → 3.6 |
| 1 × 900,000 | 0.90 → 0.93 | 0.90 → 1.48 | 183 → 188 | 172 → 318 | 0.8 → 0.9 | 1.2 → 30 |

The last row is the price: a text that shares nothing takes 1.6 times the blocks, and 0.15 ms more for each kB.
The 300 turns that 4fe21244 stored were migrated in 0.6 s. With a key's 1 GiB full of chunks, a sweep took 0.5 s.

## Removing chunks

Counts of references on the disk would have to change together with the responses, and counts in memory would be wrong when gateways share a folder. So a sweep marks from
the files. It reads them while writers go on, then locks writers out, and reads only the new ones. With the lock on the file taken out, both tests of races fail.
A deletion waits for its sweep if its key has up to 16 MiB. Otherwise one sweep follows 5 s later, or as soon as the room is wanted.

A writer compares each chunk that it finds with what it would write, so a new response never rests on a damaged one. A response that cannot be read might need any chunk,
and so stops its key's sweeps until it is restored, deleted or expires.

## Second copies

Sharing made one flipped bit fail every response that had that text, and an unreadable response kept all of its key's deleted text on the disk. Only the last option was built.

| option | for | against |
| --- | --- | --- |
| parity over groups of chunks | a tenth more disk | a deletion must rewrite its groups, which fails on a full disk, and until then the deleted text can be computed from them |
| a code that corrects bits within each file | no more files | a disk loses whole blocks, and a chunk is one block |
| a copy only of chunks that are shared | spares a text that shares nothing | nearly all of a conversation is shared. One bit still loses a response, and still stops the sweeps |
| both copies in one file | one sync | a file that is lost or cut short takes both |
| **every file twice** | any one file may be lost, but for the one whose absence means "deleted". Deleting still only unlinks | twice the disk and the syncs |

The copies do not count against a key's room, so that a key which was half full before the upgrade is not refused after it. The figures above are without them.
A read does not mend: it holds no lock, and could bring back a chunk that a sweep has just removed. The daily pass does, under the writers' lock.

## Expiry

The date may be wrong, so the 30 days must also have passed on a monotonic clock. Time counts while a gateway runs, and on Linux also between two gateways if the machine was not restarted.
Time in which the machine is off does not count, nor on Linux does a suspend. The count is in `responses.ages`, beside the responses' folder. If that file is lost, the 30 days begin again.

## Shares

A fixed share of a fixed sum lets a few greedy keys fill all, or gives a lone user less than the 1 GiB that was promised. Switches solve this for their buffers with a dynamic
threshold. Here made-up keys draw on 2 GiB, and each may have as much as stays free: 1 GiB for the first, 512 MiB for a second beside it, and so on.
On a real gateway one key was filled, and another then stored 200 turns of 2 kB.

Somebody who fills 18 made-up keys still takes all, and only `--api-key` prevents that. Shares are not scaled to a disk with less room than they have.
A count of the folder misses what is being written, so six writers of 2 MB each overshot by about 6 MiB.

## What went wrong

- A response's draft first lay beside its place, where a crash leaves it for an hour. The test that kills migrations showed six such copies of confirmed text, which would have outlasted a deletion.
  Drafts now lie among the chunks, and go with the next sweep. Only that of a new response without chunks does not.
- The lock was taken only for a response with chunks. So the migration of a short one could undo its deletion.
- cd07f71 was expected to have a format to migrate. It kept responses only in memory.
