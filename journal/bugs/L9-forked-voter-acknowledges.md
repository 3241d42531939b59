# A voter on another fork acknowledged the leader's entries

## How it showed

A tester of [the fix that keeps a right disk's log](L9-right-disk-is-condemned-before-the-verdict.md) found it. Every disk was
rolled back, and the cluster sold on, in the same term as before. A right disk returned and kept its log. It also stored and
acknowledged the leader's later entries, which it could never apply. With the third voter down, sales committed on one disk.
The voter's status then said that no action was needed.

## Cause

Raft takes an equal index and term for an equal log. A follower compared bytes only where a request overlapped its log, and
here none did. Any forked voter did this until it was condemned, and a disputed one for as long as the dispute lasted.

The status dropped its explanation as soon as fewer than a majority contradicted the log.

## Fix

A leader's probe now carries its hash chain at the probed entry (`ChainProbe`). A follower with that index and term, and
another chain, refuses it, and so is sent no entries. This needs no verdict from healing. If either side has yet to sync that
entry, the leader probes further back.

JRaft can go on sending to a restarted follower without a probe. So a leader counts an acknowledgement only from a process that
has passed one, and otherwise probes at once.

The explanation stays for as long as any voter disputes the log.

Two simpler fixes lost. A follower cannot refuse every batch that does not chain, since a leader's own log may hold such
batches, which all skip, and since an acknowledged barrier commits what came before it. Refusing entries while the log is
disputed leaves the time before the first comparison.

## Test

Both cases of `ForkedFollowerTest` fail without the fix, and so does
`RightDiskTest.itStillSaysSoWhenOnlyOneOfTheOthersIsLeft`.

## Cost

- A probe has a field of 32 bytes, which `a69ddc4f` skips. Nothing is compared while either side runs that release.
- A probe may read one record's header on each side, and waits for a repair if that is damaged.
- A follower that restarts unnoticed is sent its first entries twice. A forked one may store those, though they do not count.

The first of these is open. `ChainProbeTest.alsoThatOfAnEarlierRelease` gives a forked follower the probe that `a69ddc4f` sends, and is
expected to fail. To refuse such probes would stop every rolling upgrade, and a follower of that release cannot be changed.

## Review

Two leads came from reading. Neither breaks a promise, but the first led to [a wrong status](hung-read-keeps-a-vote-back.md).

**A probe reads the log under Raft's locks.** A read that hangs there does not stop a healthy majority. On a leader it holds the
lock of one follower's replicator. The read is watched like any other, and the thread that sends heartbeats takes no such lock, so
the leader hands over or gives up. On a follower it holds up only that follower's entries. In `SickDiskTest`,
`soDoesOneThatHangsInAProbeUnderRaftsLock` and `aFollowerThatHangsInAProbeHoldsNobodyUp` hang just that read, and the others commit.
Such a leader cannot vote until the read returns, so the others must be a ready majority by themselves.

**The chain does not cover barriers,** so a fork that differs only in those passes the probe. But an equal chain means that the
follower holds every batch, and what follows is sent to it or compared byte by byte. So it is a true copy of each event that it
acknowledges. In `ForkedFollowerTest.oneThatDiffersOnlyInABarrierCountsAndKeepsWhatItAcknowledged`, a sale commits on such a
follower, and outlives the leader.

By reading, the two logs may still differ in who votes, or in which starts they know of. That takes a term with two leaders, and so
[more old disks than are tolerated](../who-may-vote.md#what-no-rule-can-fix). A refused probe would not mend it, since that follower
would vote and stand by its own log all the same.
