# The entry chain

## The problem

The batches' hash chain left out terms, memberships, barriers and skipped batches. One of those that changed on a disk, with right
checksums, could be applied and sent on ([W8](bugs/W8-changed-term-is-never-found.md)). Three rounds of fixes had added a file of
digests beside the log, suspects, disputes, and two comparisons with the other voters. Each narrowed the case and none closed it:
without its digests a changed entry still [spread](bugs/W8-changed-entry-without-a-digest.md), and a changed membership
[stopped all elections](bugs/changed-membership-stops-elections.md). The evidence lay outside the log, so it could be lost, stale
or another log's, and every rule had to doubt it.

## A record of format 4

All numbers are big-endian. A segment may hold records of version 1 and then of version 4.

| Offset | Bytes | Field |
|--:|--:|---|
| 0 | 4 | CRC-32C of bytes 4 to 71, xor the record's offset in its file |
| 4 | 1 | `K` |
| 5 | 1 | Version: 1 has no link, and its payload begins at 72. 4 has one. |
| 6 | 1 | Kind: batch, configuration, barrier, no-op |
| 7 | 1 | Whether it is a batch that extends the batches' chain |
| 8 | 4 | The length of all that follows byte 71 |
| 12 | 4 | CRC-32C of the payload as it is stored |
| 16 | 8 | The last entry that had been synced when this one was written |
| 24 | 8 + 8 | Index and term |
| 40 | 32 | The batches' chain after this entry: position, hash and time |
| 72 | 16 | **Link** |
| 88 | 16 | The link of the entry before; zero in the first |
| 104 | 16 | Content, only if byte 7 is zero |
| 104 or 120 | | Payload |

    content = a batch's own hash, or the first 16 bytes of SHA-256(payload)
    link    = the first 16 bytes of SHA-256(previous link, index, term, kind, byte 7, bytes 40 to 71, content)

Neither a batch's stored bytes nor their length nor their checksum is in the link, so batches can be compressed without touching
it. What does read a stored batch here is `EntryLink.contentOf`, which takes its first 16 bytes for its hash.

The chain begins at the first barrier of format 4, which ends in eight marking bytes so that the log can tell without parsing it.
Every log works its links out as it appends, so no message carries entries with links. A `Fingerprint` has the link, flagged in its
index's top bit. Without one it has the 48 bytes of format 3, so nothing changes in a mixed cluster. Everything that already compared
fingerprints now compares whole logs: the probe, the chain verifier, repairs, copies, read replicas and the archive.

| What changed | What shows it |
|---|---|
| A field or the payload, and the checksums | The record's own link, on every read. It is a hole of one entry. |
| Its link too, in one record or several | The next record. A read meets the offsets' digest, which has the link, and a scan finds the break. Trust flows back from the end, so the segment's linked entries before the break become a hole. |
| Every link from there to the end | `log/synced`, and then the node counts as having lost data |
| That too | The other voters, within a second, and before it counts for a commit |

## The anchor

Earlier entries cannot get links: records must be equally long on every replica, and the log may hold terabytes. Their *outline* is
a row for the first entry of each term and for each entry that is no chained batch. The leader commits its digest, as a barrier's
note, once a majority has the same. Each node keeps the outline in `log/outline`, and holds every read against it. The file is
believed only if the anchor names its digest, so it can come from any peer, and a stale or foreign one condemns nothing.

A new cluster is anchored too, since its first membership is written before any barrier. So every test runs this path.

Until the anchor, the `log/digests` of format 3 go on guarding unlinked entries, with no suspects or disputes. Then they are deleted.

## Options

| Option | Why not |
|---|---|
| The leader puts the link into the entry | JRaft makes memberships itself, and gives an entry its index after it is proposed. |
| Store only the previous link, 16 bytes less | A record could not be checked alone, and a changed one could not be told from its neighbour. |
| Only the entry just before a break is a hole | The one before it may have changed too, and would be sent meanwhile. |
| The anchor as the first link | Format 4 would wait for a reading of the whole log, in an append. |
| The anchor alone, with no outline beside it | One entry could be checked only by reading all of them, so not before it is sent. |
| The whole outline in the log | An entry with no bound on its size. |
| Rewrite old segments | Terabytes, other offsets on every replica, and an archive that differs. |

All of these lost on paper. None was built.

## Cost

Making and encoding a record of a 600-byte batch took 86 to 101 ns without a link, and 246 to 466 ns with one, in three warm runs of two
million on a shared EPYC. It is once for a batch, whatever its size, on the log's thread. Each write also loses an open, a write
and a close of `log/digests`. A record grows by 32 bytes, and its row of 12 goes. An outline took 2.5 µs an entry from the page cache,
and is read for a third of the time: about two hours for a billion entries. A restart before the anchor begins it again.

## Wrong guesses

- **The digests had two other jobs.** They told real headers from a client's imitation beyond a wiped sector. A link cannot, since a
  client can hash too. Now a header that was searched for is believed only if its records lead, hash by hash, to the entry that
  `log/synced` names or to one that the offsets know ([any last header would do at first](bugs/forged-header-becomes-the-end-of-the-log.md)). So at a start, records between two wiped places of the last segment are fetched again.
- They also told another log's `synced` from a mark whose file was gone. Nothing does now, so a mark that names another entry of the
  same or a later term counts as a loss. That errs on the safe side: no entry is dropped.
- The first version called it a break of the chain when a segment's first link did not fit, before it had seen that the next link
  condemned that record. Three changed entries across two segments showed it.
- At first the digests were only read, and never extended. That left a cluster that is held at format 3, and a restored log, with no
  guard at all.
- With `seals` deleted too, a segment's last entry with a forged link passed for a break that only the voters could judge, and was
  readable meanwhile. Where the batches' chain agrees, the later link now wins.
- `BarrierComparison` is not replaced. It judges logs that name no owner, and those are all from before the chain.
