# Speaking UmaDB's protocol

UmaDB has clients in several languages, and serving its five calls gives Kestrel all of them. Reads and conditions map
one to one. Two things do not.

## Its clients send no key

The first attempt used the first event's UUID as the key, and ignored the nil UUID. Two of the 26 tests of
`eventsourcing-umadb` failed, in opposite directions: one appends the same UUID seven times on purpose, and one resends
an event with the nil UUID and expects success. UmaDB compares UUIDs only after a condition has failed.

| Option | Why not |
|---|---|
| The UUID is the key | Fails the first test. |
| As UmaDB: on a conflict, read the matches and compare UUIDs | Tells a rival with other data that it succeeded, and leaves an unconditional append unsafe to resend after a change of leader. |
| **A digest of the whole request is the key, where a second copy cannot be meant** | Chosen. Both tests pass, and the store's own key check does the work. |

Such keys are not ordered by time, so looking up a new one cannot skip old index files. That cost is not measured.

## Tracking positions commit with an append

A second kind of record in the log would touch the sequencer, the log and the index for one guest protocol. The position
rides on the events instead, and a clause on its tag keeps it growing. An append with no events needs a marker event,
which the layer hides from reads, from `Head` and from match-all conditions. The price is a gap in the positions that
those clients see, and a fresh read before each tracked append.

## Declined

UmaDB's clients and Axon answer a failed condition by reading again and retrying. They cannot see a rule, so they would retry for ever. Declined is therefore
`INVALID_ARGUMENT` in UmaDB's protocol, and a non-transient exception in Axon.

UmaDB's protocol has no key, so one is derived from the request, and Declined closes it. An identical request then stays declined when there is room again.
The other choice was to let it pass, but the node cannot tell it from a delayed copy, whose sender was told no.

## Checked by hand

When this layer was written, these ran against three nodes, with only the port in the suites changed.

| | Result |
|---|---|
| The tests of `umadb`, client 0.7.8, through a follower | 31 of 31 pass |
| The tests of `eventsourcing-umadb` 0.4.4, on `eventsourcing` 10.0.0a3, through each node | 24 pass; 2 are skipped, as against UmaDB |
| 5,000 random calls, each sent to UmaDB 0.7.8 and to a random node | The same answer every time |

The random calls left out resends and [the known differences](../docs/compatibility.md#differences).

They ran again once [cursors](cursors.md) and [FIX14](bugs/FIX14-umadb-read-gives-no-head.md) were in, on three nodes, before and after a real restore.

| | Result |
|---|---|
| `umadb` 0.7.8, without the 5 tests that start its own server | 35 of 35, both times |
| `eventsourcing-umadb` 0.4.4, on `eventsourcing` 10.0.0a6 | 21 pass and 2 are skipped, both times. `test_insert_select` resends the nil UUID. `test_append_read` sends one request twice and expects two copies. |
| `test_append_read` with a new UUID for that second request | Passes, with its checks of `head`. On `e82adefd` it stopped earlier, at a missing `head`. After a restore it stops at once, since it takes the head for the number of events. |
| A slice that was read before the backup, and one after | The first read on and saved. The second was refused in a read, a save and a subscription. |

The DCB project's suite needs k6, and was not run. A script of our own made the same consistency check through `/dcb`:
20 writers on three nodes for 10 s, with 6,050 commits, 5,978 conflicts and no violation.
