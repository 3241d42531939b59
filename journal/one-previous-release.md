# Only one release beside this one

**Problem.** Eleven known issues needed `d09e3105` beside this build, or a log below entry format 5. Some twenty places
asked which format the cluster wrote or which protocol a peer spoke, and each was a second path through appends,
resends or consumers. The Java client had a whole second way to keep the order of appends.

Dropping protocol 4 was not enough. `e82adefd` speaks protocol 5, but can be held at format 4, where it runs all the old
paths. So this build serves only from format 5.

## Where the gate is

| Option | Why not, or why |
|---|---|
| Refuse appends on the leader | Under a leader of `e82adefd`, this build's fronts would still choose keys for resends as if the format were 5. Follow-ups and consumers would each need a check of their own. |
| Refuse to start on an older folder | Older folders must open whole. |
| **A node is not ready below format 5** (`FormatGate`) | Every call and timer asks for readiness already. The node still votes and replicates, so it is ready as soon as the format moves. |

Two things keep the gate from shutting for good.

- **A leader's first barrier agrees on at least format 5.** The first plan left that to the usual move, which waits for
  every voter. After a full stop with one voter dead, the others would then have served nothing, where they used to serve
  in the old format. There is nothing to wait for: a voter that cannot read format 5 cannot talk to this build.
- **A peer that is held below format 5 is refused at its introduction.** Otherwise one upgraded voter could be elected,
  raise the format, and stop the two that were held. Now it alone stays unready, and says what to do.

A read replica whose log begins after the last barrier learns the format only from its parent's introduction, which may
be old. It could have stayed unready until the next election. So a replica whose parent is of this build relies on the
parent's gate, through which its appends pass. It may then answer reads in format 4, which were never at fault. This was
found by reading, and no test makes such a replica.

## What went, and what stayed

Gone: the branches for protocol 4 in confirmations, verdicts and consumers' calls, the claiming of resend keys, the
clients' fallbacks and convoys, and the reader of `2f8ca06c`'s seals. Such a start counts as a reboot, so `kestrel up`
now asks for `member adopt` on such a folder even without one.

Every reader stays, with the anchor, adoption, and the look-up of earlier keys and stored claims. So do the bytes of
`PreviousObjection` and `Bundle.index`, which are part of protocol 5, and `keeps_order`, for the clients of `e82adefd`.
`RecordLayout` is now reached only by tests. It stays in `server/log`, since tests of four modules write old batches
through `Batch.seal`, and it needs that package's insides.

## What no store can mend

- **A resend of an append that was declined before format 5.** The log has the digest of the whole request, trace
  included, and no events. Take one log in which that request had these events and another trace, and one in which it had
  other events with the same first UUID. Only a search through all traces could tell them apart, and the right answers
  differ. Kestrel declines a traced request with that UUID and the declined tag, unless it rests on a later read.
- **A term that changed before the anchor, with right checksums and no digests.** That log is byte for byte the log of a
  cluster whose election came one entry earlier. Other voters outvote it in the anchor, which `EarlierReleasesTest` shows.
  On a majority it is a rollback that leaves no witness.

## A wrong guess

The plan was to check the length of an index's large values as that of [a large batch](bugs/entry-larger-than-the-heap.md),
and name the heap that they need. But RocksDB holds those 64 MiB outside the heap, and has read a block before it tells
any length in it. A larger heap would not help, so that limit stays as it was.
