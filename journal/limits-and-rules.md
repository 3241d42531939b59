# Limits and rules at the commit

## The problem

A buyer read three counts, worked out a `tolerate` for each, appended, and often began again. The store checked only what each client
remembered to ask. A hot limit worked through guesswork in the Java client: with 500 units a second coming back, the crowd's median
wait went from 5 ms to 6 s. A throwaway build that checked balances in the store cut the first crowd's p99 from 192 and 277 ms to
27, 41 and 15, at a quarter of the full rate. It was unsafe, and this entry is about why, and what makes it safe.

## A balance fits the commit path

A balance is two counts, and the commit path already counts in two parts: the index as of its head, and the window from there to the tip.
So the serial step adds one number to another. For the usual shape, some types on one tag, the index gives both counts from one look-up,
because each block of postings carries the counts by type of all before it. Ten events or ten million cost the same, and setting a
rule on a long log needs no work: the counts were always there.

*Not built:* a table of balances, updated at each commit. It would have to be filled when a rule is set, kept for every tag or evicted,
and rebuilt after a crash. The index is that table already.

## Declined has to be written down

A count only grows, so a Conflict is final by itself. A balance can fall. A copy of a Declined request that was delayed in the network
would commit once a unit came back, after its sender had been told no. So a Declined closes its key, in the log, and is answered only when
that batch has been applied.

| Hazard | What happens |
|---|---|
| A delayed copy, or a resend through another node | The key is looked up first, in the index and then in the window, which holds closed keys as it holds events. |
| The leader changes between the verdict and its record | The answer is Unknown. The next leader judges the request afresh. |
| A follower answers Conflict by itself | It first waits for a fresh head, and that now covers closed keys. |
| A group | The Declined member's key is closed. Later members fail on it in every copy, so theirs need not be. |
| A restore | A backup holds the batches, and the records are in them. |
| A Declined that is not recorded, for a key that was never sent before | It waits for the batches before it, and for a majority to confirm the leader. |

[The guarantees](../docs/guarantees.md#the-six-answers) would also let the node skip the record for a key that it made itself. It does not, since it shows that key in its answer.
Nor does a follower decline on a fresh read: clients send appends to the leader anyway, and it would be a second way to say no.

## Records that take no position

Closed keys and rule changes are **control records** at the end of a batch, and a batch may hold nothing else. Everything that waited for,
resumed from or compared a position had to learn that two heads can share one: fresh reads, readiness, the indexer, flushes, backups.

| Option | |
|---|---|
| A store of their own | A second copy of replay, checkpoints, damage and scrubbing. |
| Hidden events | Positions may have no gaps, so every read would have to map between two numberings. |
| Order heads by Raft index | A restore renumbers entries, and after a start nobody knows the index of the last batch without reading back. |
| A count of records in the chain's head | The cleanest. But that head is in every record header, checkpoint, manifest and peer message, and none has room. |
| **A batch with no events must have a later timestamp than the head before it** | Position and time then order all heads, and both are stored everywhere already. |

The last costs one line in `Batch.seal`. Time could run ahead of the clock only at more than a thousand such batches a second, and the
commit loop makes fewer. These options were weighed by reading the code; only the last was built.

A batch with no control record is still written in the first format, and so is an index that has no closed key.

## The rule in force

A rule must be the one at the append's own place in the log, but balances are looked up before that place is known. The look-up therefore
uses the sequencer's newest rules as a guess. The serial step compares them with its own, derives the balances again if they differ, and
sends the append back only if that needs a count which it lacks. So a change to one promo code's rule holds up no other append.

A new leader takes the rules from its index, once that has reached the end of the log. It had to wait for that anyway.

Rules are in a radix tree that is copied along one path for each change. A look-up costs the length of the tag and allocates nothing.
A hash map would have to be copied whole for each change, in the serial step, and could not find prefixes.

A rule change closes a key of its own. Without one, a change that timed out and was sent again could have its first copy arrive after
a later change, and undo it. That was not in the first design; it turned up while writing the table above for rules.

## Wrong guesses

- **That a memtable always holds an event.** Three places took "the position has moved" for "there is something to flush", and a fourth
  took it for "the files may hold a key". A flood of `abandon` with no appends would have filled memory, and then lost its keys. Found by
  reading, and kept away by `LimitsAndRulesTest.rulesAndClosedKeysAloneOutgrowMemoryAndSurviveARestartAndARebuild`.
- **That a backup's files can be named by their first position.** A run that copies only control records leaves that name to the next.
- **That every Conflict needs a round of heartbeats.** One that is judged beside a batch of its own needs none: that batch was sealed after the
  request arrived, and its commit shows that nothing had overtaken the leader.
