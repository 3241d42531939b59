# WRONG8. One voter's wrong index sold a seat twice

**Found by** an independent check of the known issues, with `known-followers-wrong-index-sells-a-seat-twice`.

**How it showed.** One tag was taken out of a follower's index, with right checksums. Under load, a second sale of that
seat through that follower committed.

**Cause.** The leader resolved only 100 of a front's appends a second again. Nobody checked the leader's own findings.

## Fix

Only the leader's own findings are ever judged, and only once a second index agrees with them. `CommitLoop` checks that.

- A front's findings are compared with the leader's as of the same head, every one (`FrontChecks`).
- For all others, follow-ups included, `CrossCheck` sends the group to another voter. That resolves it as of the same
  position, and answers with a digest of keys, clauses, rules and balances.
- If they differ, the other voters are asked, and only the index that is outvoted is audited. With no third, both are.
- Findings that the window had outrun were advanced through the leader's index within the serial step, which was a
  second path around the check. Findings now take in each slice that the window forgets while they wait (`Waitlist`).
  The window is built from the appends, not from an index.
- A closed key and a rule take no position, so two sound indexes can differ on those at one position. That is no
  dispute. The findings are made again, and nothing commits until they agree.
- If enough voters for a majority answer that they cannot check, the leader goes on alone, and warns.
  Silence is not enough, or two paused followers would commit what neither had checked.

## Options that lost

- Only the leader repeating each finding. That leaves its own index.
- Followers checking as they store a batch. Conditions are not in the log, and a costly one would hold up every batch.
- Confirming each advance of outrun findings. The window can outrun that too, for ever.

## Tests

`DisputedIndexTest` forges the index of a leader and of a front, for a condition, narrow and wide balances and a
follow-up, with and without a third voter.

The planted bug `LEADER_SKIPS_THE_CHECK_OF_A_FRONTS_HEAD` can give no wrong answer any more, since a front's counts are
only compared. `WRONG_INDEX_IS_LEFT_ALONE` takes its place.

A leader whose followers are all silent writes nothing. Tests that paused them to get an uncommitted entry write it into
the dead leader's log (`UnsentSale`), or leave one of four followers running (`ArchiveTest`). Their assertions are the same.
The followers must still be paused first. In one run they elected a leader between two kills, whose log then won the vouch.

## Cost

The leader resolves every append, so fronts no longer take that work off it. An append that comes to the leader, or
without findings, takes a round trip more, and crosses the network once more. A costly condition is counted twice, one
count after the other. There is one new peer call, in protocol 5.

## The second fix: no unchecked file answers

A wrong file still misled reads, and a sole voter's appends. There were three ways in. RocksDB checks a merge only
against what it meant to write. Nobody read tag summaries back. And the mark `checked` spoke for whatever files the folder
held.

- `MergeCheck` merges the inputs again, with our own reader of tables, and compares each new table byte for byte. It runs
  in RocksDB's call for a finished table, which comes before the merge is installed. It also asks the Bloom filter for each
  key, as the check of a flush now does.
- `RunCheck` reads each run of tag summaries back before it gets its name.
- `FileRecord` has the size, hash and time of each file that has passed, and is synced before that file can answer. A
  start that finds other tables drops the mark. The first audit now always covers the summaries and the filter of keys.
- The node chooses its merges (`MergePlan`), by the rules of universal compaction, and runs them on Java threads. By
  reading, a listener on RocksDB's own pool could hang the process's exit, and finds no classes under another loader.

Options that lost, all by reasoning:

- **A second index confirms each read.** Only this would cover memory too. But a replica that is cut off could no longer
  read, each read from memory would take a round trip, and a sole voter would gain nothing.
- **A digest for each table, which a merge keeps.** A merge drops replaced tails and rows, so the sums do not add up.
- **Checking a merge once it is installed.** It would answer meanwhile.
- **Hashing every file at each start.** That grows with the log.
- **Trusting the files of `d09e3105`.** Their merges were never checked.

`WrongIndexTest.itGivesNoWrongAnswerBeforeItsAuditEnds` was an expected failure. It, `norDoesASoleVoterSellTheSeatAgain`
and `TagDirectoryTest.suchASummaryDoesNotAnswer…` were seen to fail with the checks switched off. `MergeCheckTest` has
RocksDB merge with a wrong operator, and `RunTest` flips bits in a writer. `FileRecordTest` was seen to fail too. The tests of the scrubber and of
disputes now enter their forged files in the record, or no start would let them answer.

It costs an audit of the whole index at the upgrade from `d09e3105`. Each merge reads its inputs and outputs once more.
Each flush and each merged table costs a small synced file. A folder that was copied without its times has its index
read once.

An upgraded index that had no table yet warned that its filter of keys was damaged, since nothing took the manifest into the
record. An independent check of upgrades saw it. An unknown manifest is now deleted in silence, and
`FileRecordTest.theFilterOfAYoungIndex…` was seen to fail.

## Four faults of the first fix

All were found by reading, except the last.

- **Commits paused for one to four seconds when the last other voter lost its index.** The leader waited a second for any
  voter that could not check, and a voter called itself stuck only after three. Now the voter decides (`IndexLag`): a lost
  index is not waited for, and a starting or stuck one for a second. So a starved voter is done without sooner.
  All three cases of `IndexLagTest` fail if a lost index is waited for, and the others for three seconds.
- **A leader whose index lacked a rule started no audit,** and the appends under that rule hung. A difference in the rules
  always passed for a change between two heads. An opinion now names its head, and it is a dispute if the leader had the
  same rules there. `DisputedIndexTest.aLeaderWhoseIndexLacksARuleIsAuditedToo` was seen to fail. An opinion has 16 bytes more.
- **One token's slow questions could fill the room for all unanswered ones.** Quick ones now have their own, and a token may
  hold only as much as is free. `ConfirmerTest` fails if all tokens share one room.
- **A burst with nothing behind it was shed,** so `FrontsTest` had been made to resend. Findings that are sent back now pass
  through the fair queue, and counted there as new work. They no longer do, and the test resends nothing.
  `FairPoolTest.aBurstIsNotShed…` was seen to fail.

## The third fix: memory that checks itself

Memtables, caches and the leader's window answered unchecked. Their arrays now carry parity or checksums, which each use
checks. That needs no second node, so it covers sole voters and replicas too.

| Where | Check | After a flip |
|---|---|---|
| A memtable's slots, lists, postings, key ranges, amounts and running counts | A bit of parity in each word | The index is rebuilt or copied |
| Its names | One that has the wanted hash and other bytes is hashed again | The same |
| Cached summaries, tails and blocks; resident and cached pages of summaries | A checksum | The file is read |
| Resident filters of summaries | A line's parity, if just one bit rules a name out | The name is looked up |
| The window's chains | Parity, and a checksum for each name | The leader stops |

`FlippedMemoryTest` and `FlippedWindowTest` flip bits in each of those arrays. All 20 cases were run without the fix, and
19 failed. A memtable now ends at two million events, not four, and a look-up in a page of summaries sums its 4 KiB.

## The fourth fix: single fields and maps

Two sweeps flipped bits in each number, array and set that the index and the window can reach, and changed the keys of the
window's maps. In the window 13 kinds of place changed a verdict. In the index 11 of 165 changed an answer. Reading found two more.

| Where | Check |
|---|---|
| The window's ends, and each slice's | Each is also known to its neighbour, and they are compared before each verdict |
| Postings of hot tags, their number, the starts of appends, and the number of amounts | Parity. A kept set of bits must have as many as there are postings |
| Closed keys, amounts and types in the window | `NameMap` keeps no key or hash, and reads each name from the chains |
| The index's head, origin and layers | A sum, which each question checks |
| A memtable's newest key time, and cached codes of types | Parity |
| Its closed keys and rows | A checksum. A search of rows checks the entry on each side of where it ends |
| A run's list of partitions | A checksum for each fence, checked in the same way |

`FlippedWindowFieldsTest.noVerdictChanges` and `RunTest.aFlippedBitInItsList…` were seen to fail. The new cases of
`FlippedMemoryTest` are the places of the index's sweep, which was not kept, since it flips fields under running threads.

It costs a walk over the slices for each append, a decoded name for each look-up by type, a second search for each row,
and 24 bytes for each row and closed key in a memtable. None of that was timed.

A second window, asked the same and compared, would have covered references too. It lost by reasoning: one wide append
already takes several windows' worth of a small heap, and it leaves what follows.

## What stays open

- **No check can cover a request under way.** Whatever is compared last, the value that is then acted on lies in one place,
  and so do the code and the JVM's references, headers and maps. Only ECC memory covers those, or voters that each judge
  every append and clients that compare their answers, which is another protocol.
  `FlippedWindowFieldsTest.norIfTheBitIsOfAnAppendThatIsUnderWay` is expected to fail.
- Rules in memory and the reason of a key that the window has closed are plain objects with no checksum. A second voter
  checks the rules. Two flips in one word pass its parity, and a sweep finds only what its questions touch.
- That a merge has left out a stretch between or after its tables is known only as it ends, a moment after RocksDB has
  installed it.
- A program that rewrites a file with right checksums, and sets its time back, is found only by the audit.
- No other voter repeats the leader's serial step, or a read. A bug in their code passes every checksum.
- One index decides on a sole voter, beside voters of the previous release, while no other voter has an index, and for
  an append that is too large for every other voter's heap.
