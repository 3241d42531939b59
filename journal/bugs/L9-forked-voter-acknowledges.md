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
