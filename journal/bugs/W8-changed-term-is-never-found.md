# W8. A changed term, membership or barrier was never found, and spread

## How it showed

On one follower the term of an old entry was changed, with a right checksum. `kestrel verify` passed. That voter then
led while another was given an empty disk, and the wrong term was on both.

## Cause

The hash chain covers only the batches, and voters compared only their newest entry. The offset index did disagree with
the changed record, but it is rebuilt from the segment whenever the two differ.

## Fix

While it reads a segment, the scrubber builds the outline of its committed entries, as a copy of segments does.
`OutlineVerifier` asks the voters for the digest of the same entries, with the call that copies already use.

If a majority agrees on another digest, a finished segment is fetched from that majority and replaced as in L13. In the
last segment, the log is set aside from the first difference and fetched again. With no majority, as between two voters,
nothing is changed: the nodes report it, and `verify` fails.

A node that leads before its scrubber has reached the entry can still pass it on. A changed membership that a start has
already applied, from a segment that is finished by the time it is found, is at best put right in the log alone.

## Test

`ChangedEntryTest`.

## Cost

One small call to each voter for each segment that a node scrubs, read replicas included. No message has changed.

## Review

By reading, a healthy node is not condemned while the majority is healthy: only committed entries are compared, a
membership's bytes are sorted, and no call crosses histories.

Both gaps above were shown on real processes, and are open. A changed term reached a second voter of three, and was
still on both after `kestrel verify`. A voter whose changed membership left it out took itself for removed, and its log
was not put right either.
