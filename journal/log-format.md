# The log's format

The segment files are the Raft log and the event store at once, and are kept for good: 9 TB in about 70,000 files.
They must sync fast, give one event from anywhere in a read or two, open in bounded time, and never pass off damage as
data or as a torn write. Figures here are rough: single runs on ext4 on a shared, busy 32-core machine.

## Layout

    log/0000000000000005535-0000000000000332041.log       records; named by first entry and first position
    log/0000000000000005535-0000000000000332041.offsets   where each event and entry lies, and its checksum; 2% of the segment
    log/seals  log/synced  log/reserve  log/lost  log/redo  log/damaged/

A segment is records and nothing else: a 72-byte header (`RecordHeader`), then the Raft entry's payload.

- **No file header.** It would be a second kind of thing to damage and repair. The name says where a segment starts, so
  opening lists the folder and scans only the last file (74 ms for 56 MB). A segment costs about 120 bytes of memory, its seal included.
- **Every header holds the chain after its entry,** 32 of its 72 bytes. So `chainAt` is one read, truncation recomputes
  nothing, and a scan can step over damage and carry on checking.
- **Records are equally long on every replica,** so a repair overwrites in place. They are not byte-identical, as first
  intended: each header says how far this node had synced when it wrote it (see below).
- **An event's checksum is its body's CRC mixed with its position.** The CRC is computed in parallel before the position
  exists (112 ns an event, with the encoding). Sealing then copies, mixes and hashes once: 284 ns for a 402-byte event.
- **Offsets are hints.** What they lead to is verified, so no commit waits for the sidecar's sync, and it is rebuilt when it misleads.
  An old event takes two reads and 2.3 µs from the page cache; one in the tail takes one and 1.6 µs. A cursor reads
  8.6M events/s.

*Wrong guess:* that a damaged offset could never land on a valid event. A batch that did not chain holds valid events
with the same positions, close by, and the simulation hit one with a single flipped bit. A checksum for each offset
would have doubled the sidecar. Storing each through a mixing function was as strong, and free. Later the sidecar
was doubled after all, to tell [another log's segment](healing.md#another-logs-segment) from ours, and the mixing went.

## Appending, or overwriting zeros

Three writers on one disk, write and sync, p50 / p99 in µs, first of two rounds
(`paths/prepared-files/SyncProbe.java` repeats it):

| Write | Append | 256 KiB of zeros ahead | 1 MiB | 4 MiB |
|---|---|---|---|---|
| 600 B | 326 / 786 | 228 / 431 | 277 / 1,000 | 287 / 896 |
| 16 kB | 577 / 1,137 | 240 / 949 | 252 / 1,590 | 233 / 522 |
| 64 kB | 577 / 1,052 | 276 / 1,253 | 274 / 1,795 | 280 / 10,122 |
| 256 kB | 765 / 1,285 | 772 / 1,432 | 484 / 3,585 | 413 / 12,719 |

The writer keeps 256 KiB of zeros ahead, and only while its writes are 64 KiB or less. That halves the median without
lengthening the tail. It also regulates itself: on a saturated disk writes grow, and the doubling of bytes stops. Whole
files prepared in the background were not built: they double the writes at every load, and an idle node would hold
hundreds of megabytes. An idle node now holds 4 MiB of reserve and 256 KiB of zeros.

In a virtual machine, a page that the cache has never used costs ten times as much, and in a long run that was half of the writer's processor time.
We tried making the file longer and reading its empty end on another thread, so that the pages exist before the write
(`paths/prepared-files/fresh-pages.c`). Writing and syncing 130 kB took 363 to 439 µs at the median instead of 611 to 757, and 577 to 741 at
the p99 instead of 980 to 1,150, in three rounds each. That is 0.3 ms of a purchase's 7, for one more thread and files with holes, so it was left out.

## A torn write, or damage?

Both are a bad checksum near the end. Calling damage a tear loses acknowledged data silently. Calling a tear damage
makes every node report a loss after a common power failure, and stops the cluster. Syncing a commit mark after each
write would settle it, for twice the syncs. Instead there are three cheap witnesses that an entry had been synced:

| Witness | Survives | Blind to |
|---|---|---|
| A later record's header | power loss | the last write; a file cut short |
| `synced`, written after each sync but not itself synced | the death of the process | power loss |
| `synced` again, synced four times a second by another thread | power loss | the last 250 ms |

What remains: damage to the very last write, or the vanishing of the last 250 ms, *together with* a power loss, is taken
for a tear. To the cluster that is a disk rolled back a little, which the rejoin rules tolerate on a minority.

Where they tolerate none (one or two voters, or `--rollback-tolerance 0`), the mark is synced after every write, before it is
acknowledged. A write of 4 kB then takes 431 to 540 µs at the median, instead of 172 to 313 (three rounds each, alternating).
The simulation runs every seed that way too, with no blind spot allowed. One sync for both cannot work: a mark
that reached the disk before the records would turn an ordinary power loss into a reported loss, and stop the node.

Damage with a readable header after it is not cut but kept as a hole. Cutting was simpler, but one flipped bit in each
node's last segment would have cost every node its tail, and the cluster its data.

The log assumes that a torn write leaves the already synced bytes of its sector alone. Padding each write to a sector
would lift that, but records would no longer lie at the same offsets on every replica.

## How it is checked

`LogSimulationTest` runs 2,000 seeds; 20,000 pass. Each is one log's life on an in-memory disk with crashes inside any
operation, torn and garbled sectors, lost renames, failed syncs with Linux's semantics, full disks and damaged files. It
found the bugs listed in `bugs.md`. Its first version demanded that the log notice a vanished tail after *any* power
loss, which nothing short of a second sync can; that led to the third witness, and to the bound above.
