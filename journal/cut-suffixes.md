# Keeping what is cut from a log

## The problem

A majority is rolled back and goes on. A disk returns that has the lost sales. In two cases it gave them up, and `RightDiskTest`
had an expected failure for each.

- It had rebooted, and its checkpoint was from before the sales. Raft cut them as an uncommitted tail, and nothing was left.
- It knew them to be committed, but its leader had the later term, so it looked like a fork. Healing moved the bytes to
  `log/damaged`, where no tool reads them, with one line in the log.

The node cannot refuse to give way. In both cases it holds and hears exactly what a node does that must heal. So the fix is
that giving way destroys nothing, and is not silent.

## What is copied, and how

| Option | Outcome |
|---|---|
| Copy only after a start with no seal | A voter gets its seal when it hears of its barrier, which can come before the cut. A restart in between would skip the copy. |
| Copy at every cut | Each deposed leader would sync a copy before it follows, for entries that it knows were never committed. |
| **Copy until the process is confirmed, and whenever healing cuts** | Chosen. A confirmed log holds every commit. |
| Teach the tool to read `log/damaged` | Those are pieces of segments at any offset, some compressed, and Raft's cut leaves none. |
| Hard links to the segments | The segment in which the cut lies must be copied whole: up to a segment's size for a few batches. |
| **The batches, each after its length** | Chosen. A batch checks itself, and is all that an export needs. |

The price is that healing keeps a fork twice, once as bytes and once as plain batches. A log whose chain is broken is cut for
damage, perhaps early on, so nothing beyond the break is copied.

## The alarm

Healing also cuts committed entries that come straight back, as when only a term had changed. An alarm at the cut would page for
those. So a copy is `unchecked` until the node has caught up, and is `lost` only if the log then lacks its last committed batch.

The state is in the file's name. That survives restarts and damage to the content, and `kestrel salvage --clear` is a rename, with no
call to the node and no change to the protocol. An admin call was the other way. It would end the alarm from afar, without anybody
having been near the copy.

What is left: a node that has rebooted does not know of the commits of its last second, so their copy raises no alarm.
