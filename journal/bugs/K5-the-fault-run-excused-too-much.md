# K5. The fault run excused too much

## How it showed

By reading. A store could have passed `torture` although it broke a promise in any of three ways:

- A pause of commits was shortened by the longest time that any one node had waited for a core. That could be the node that
  had been struck, or one whose own threads filled its cores. No planted bug showed that promise 12 could fail at all.
- A node that had started on a full disk could crash for any reason until it was ready. So could one whose sync was due to
  fail and had not.
- Failed reads were only counted, so one answered read was enough.

## Cause

Each allowance was wider than its reason. The second dates from when a node did not wait for room at its start.

## Fix

- **Pauses.** Only the unharmed voters count, and of those the majority that waited least. From each wait, all the time for
  which that node's own threads ran is taken off, so what remains was certainly spent behind other processes. The excuse is
  never larger than it was. It stays because the suite runs on shared cores, where such a majority is not healthy.
- **Crashes.** A node may stop by itself only once a sync has really failed, or when it has been given up.
- **Reads.** A node has healed only when it also answers a read and a look-up, fresh and not. And between the faults most
  reads must be answered, on each node, by each route and of each kind (`READS_ARE_ANSWERED`). One read may still fail, as
  the contract allows, and so may any number during a fault.

None of this draws from a round's dice, so a seed means what it did.

The store passed the stricter checks. With a patch that began every start on a full disk, no node crashed in a round of kills,
power cuts, torn writes, damage, and wiped and old disks (seed 228368811). In that round and three others, on two or three
busy cores, none of 20,142 reads and look-ups failed while the cluster was whole.

## Test

`CheckerTest` has a history for each excuse that is gone: the struck voter starves, a voter that no majority needs starves, a
voter starves itself, and a whole cluster fails its fresh look-ups. `PlantedBugTest` has `ELECTS_LATE`. No test plants a crash
on a full disk.

## Review of earlier changes to tests

By reading, by someone who wrote none of them.

| Change | Verdict |
|---|---|
| `83cc00e1`, `NoMajorityTest` | **Weaker.** A first append warms the follower, so one that has never forwarded was no longer tested. `aFollowerLeftAloneRefusesTheFirstAppendOfItsLife` has that case again. It has 20 s, since loading code is slow on busy cores; the fault run times the answers of cold nodes. |
| `83cc00e1`, `Doors` and `TrainingLoad` | As strict. The first loads the run's own libraries and sends nothing. The second is no test. |
| `81ed29e5` | As strict. It adds tests, and the older cases of `FairPoolTest` keep one task to a turn. The run's TLS, compiler and polling cost less, and no limit, rate or check changed. The nodes get more of shared cores, so a seed that passes after it shows less about the store than it seems to. |
| `f3c2f941` | As strict. It changes the flags of the run's own process only, with the same reservation. |
| `d7cebf23` | As strict. The planted bug also removes the floor that would stop the store, and the same verdict is demanded. Only planted runs wait for 100 appends. |
| `7ad76052` | As strict. The rushes add load. The late answer is as late as before and needs the same verdict; it is now always one that the run can time. |
| `SimulatedFiles`, since `a69ddc4f` | As strict. It gains snapshots, and its scans and their failures are as they were. |
| `scripted-node.ts` | As strict. Its defaults are unchanged. |
| `SealAndFloorTest` | As strict. The assertions are the same. The new argument cannot satisfy them by superseding a process, for that applies only above `SEALED`. |

`ArchiveTest` [no longer skips itself](K5-K6-archive-test.md).

## Review

By reading, by someone who did not write these changes. Each excuse is narrower than it was, and no limit or rate
changed. The older histories in `CheckerTest` only fill the new fields, and demand the same verdicts. `PlantedBugTest` is
unchanged: it has always run the latest edition, with one kind of fault for each bug. `IndexReads` names RocksDB's classes
to hook their methods, and calls none of them, which is what the rule of layering is about.

`ELECTS_LATE` was missed once (seed 61059920), with a load average of about 300. The run saw the pause and excused it. By
reading, that takes over ten of its twelve seconds spent behind other processes, which the suite alone does not cause. After a second
miss, that case [runs alone](planted-pause-is-excused.md).
