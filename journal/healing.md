# Healing

Raft mends a replica that is behind. It cannot mend one whose old bytes have rotted, and it cannot even see one whose
entries have the right index and term but other contents. `server/node/README.md` says what happens; this says why. The
options were weighed by argument, not by measurement.

## Repair in place, entry by entry

| Way | Cost of one flipped bit | Damage in different places on every node |
|---|---|---|
| Cut the log there and let Raft refill it | up to 9 TB, and the node has "lost data" | fatal |
| Copy the segment from a peer | 128 MiB; the tail needs another way | fatal if the same segment is hit |
| **Fetch the damaged entries and overwrite them** | one entry | heals |

A node with a hole still knows its last index and term, so it votes correctly and need not count as having lost data.

**Which peer can be believed?** The first idea was "one that has committed the entry". But after a cold start nobody
knows what is committed, and Raft may need the repair in order to start. So the request carries an *anchor*: the index,
term and chain hash of the first readable header at or after the hole's end. A peer whose log has that anchor has the very
entries that were lost. No leader, quorum or readiness is needed, and another history cannot get in.

A hole can lie in entries that never committed and that nobody else has. If a majority of the voters says it lacks the
anchor, the node gives that suffix up. That is safe even if the guess is wrong, since it then counts as having lost data.

## Comparing chains

One hash at one index covers the whole history, so a comparison is a 49-byte answer from each voter, once a second. A node
is not ready until a comparison made after its confirmation has come out well.

A strict majority alone would keep a node unready that can reach only the leader of five. So a replica that a majority has
backed since it started may speak for that majority (`Verdict`). Comparing starts before confirmation, so that a different
log is usually withdrawn before it can win an election and be copied to a follower that lags.

Raft cannot take back what it has applied. Halting would have been simplest, but needs a supervisor, and healing is promised to be
automatic. So the node closes its replica, sets the suffix aside, and starts another in the same process.

## Another log's segment

A segment from another history, or from a copy that diverged, has good checksums and may have the right name. It used to be
served until the scrubber came by, which can take days.

| Way | Misses |
|---|---|
| Hold a segment's ends against its neighbours when it is opened | Several swapped together; `cp` into a file that is open |
| Mix the history's id into the checksums | A diverged copy of the same history |
| Read the segment's last header again after each read | A copy in progress; and it costs a third system call |
| **Keep each event's checksum beside its offset, masked with the chain's hash at the segment's end** | Nothing found. The sidecar grows from 4 to 8 bytes an event. |

So proof runs from the voters to the last segment, from there to the *seals*, the hashes at which older segments end, and from a
seal through the sidecar to the bytes just read. It needs no further read, and no state for "already checked". A sidecar is
rebuilt only from a file that ends on its seal. Any other file is one long hole, and is repaired as such.

Seals could be found by walking back from the last segment, but that is 70,000 reads. `log/seals` keeps them, 16 bytes each,
and is believed once one of them agrees with the walk. So that one damaged record cannot bar the way to all older segments, it
also names a later entry, which will do instead. Without the file the walk is made when first needed, and a mismatch is one word
against another: the voters decide. Raft may read unproven entries meanwhile, since only a running replica can ask them; clients never.

*Wrong guess:* that a foreign file shows by its last header. A shorter one looks like ours with the end cut off. So before a
repair continues from an unproven entry, it follows the peer's entries from there to the anchor without writing them.

## Scrubbing

A scan checks CRCs, SHA-256 and the chain at about 1 GB/s from the page cache (134 ms a segment; rough). It is held to
16 MiB/s, which covers 9 TB in six days. Each pass starts at a random segment, so no state is needed for a node that restarts
more often than that. It reads past the page cache where the file system allows that, so it checks the disk itself.

A rush writes several times faster than that, so two minutes at the peak leave more than two minutes of unread log behind. A higher
fixed pace would cost buyers. Instead it goes eight times as fast for two passes after a start or a rush, and only while fewer than 2,000
events arrive a second (`ScrubPace`). These figures were reasoned, not raced against others.

## Unreadable sectors

A scan that meets `EIO` reads that piece again 4 KiB at a time, and every record that touches a bad sector is a hole. The kernel
must read a page to write part of it, so a repair first fills the bad sectors with zeros; it does so only once a peer's entries are in hand.

This was first left undone, because a disk that fails every read for a moment would make a starting node give up its log. So a
start never cuts what it cannot read, and stops instead. The bound of 64 sectors is a judgement, not a measurement. All this is
tested on a model of such a disk (`BadSectorTest`), not on a real one.

## A torn manifest

A power loss can leave the last record of RocksDB's manifest at its full length with a sector missing. That led to a rebuild,
which on a long log takes hours. The record is now cut off, if it lacks a sector and no record begins after it.

This adds no new case: a manifest that merely ends early was always opened. Every prefix names a whole index, because a flush's
postings and its checkpoint arrive in one record. The doubt was a record that had been synced and lost its sector later. If it
was a flush, the index goes back one flush. If it was a merge, its inputs are gone, and the index is rebuilt as soon as one is missed.

Cutting at any bad record would be as safe by that argument, but would pass rot off as a power loss, and hide a suspect disk.

One wrong guess: that RocksDB skips a blank end by itself. It does not when the record began in the page before.
