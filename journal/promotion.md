# Promoting read replicas

**The problem.** With every voter killed, a replica held all but two of the acknowledged events and the archive all but 77. Only the archive could
be restored, and a restore writes the whole log again on every voter.

## What becomes of the folder

All but the chosen option were weighed by argument.

| Option | Verdict |
|---|---|
| Feed the replica's batches to a restore | It numbers the entries anew, so it rewrites terabytes while the sale is down. |
| Treat it as an accepted loss | Old voters cross such a fork by design, and here they must not. It also keeps the membership. |
| **A restore that keeps indexes and terms, in place** | Chosen. The mark, the founding by `init` and the fence against old disks are the restore's. A fork with the cause `restore` and an entry above 0 is a promotion, so no format or client changed. |

The log still has the old cluster's memberships and barriers, and an empty voter replays them. Addresses and used ids from before the fork point are
therefore disregarded. Otherwise an `n5` that the old cluster had added would outrank the new founder of that name.

## Three replicas end at three entries

| Option | Verdict |
|---|---|
| Refuse, as for a restore, and let the operator cut all to the shortest | It gives up acknowledged sales that a disk has. |
| Found on the longest alone, and add voters | The first draft of the guide said this for a single replica. A test showed that a cluster of one may never grow. |
| Copy the longest folder | Its time grows with the log. It is what remains if there is only one replica. |
| **`init` has each founder fetch the others' tails** | Chosen. Replicas hold only committed entries, so the longest log is right with no election. The pledge then compares the ends as before. |

## Interruption

Newer entries are appended to the replica's own log, which leaves a valid replica. Older ones go into a draft inside `log/`, since that may be a mount
point, and a second run continues the draft. The restore's mark then keeps every node out until the last step, a rename of the replica's record.

## What it does not do

- It cannot stop the old voters. A lease or a mark in the bucket could, but then a commit would wait for the bucket. The command needs the operator's word, and
  refuses if a voter's port still answers.
- It reads one header of each segment, to find a missing file. That does grow with the log, by a few reads a segment. Damage inside an old segment is left to healing.
- A folder without an index gets none from the archive. Its node builds one.

## Measured

On three shared cores, with 50,000 events in 13 MB, the command took 1.2 to 1.5 s, most of it presumably the JVM's start. From `init` to three ready voters took 5.5 s,
in which one founder fetched 20,000 events.
With 1,020,000 events in 295 files it took 1.1 to 1.4 s, and 5.9 s. Each size was run once. A log of terabytes was not tried.
