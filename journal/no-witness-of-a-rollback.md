# A rollback that leaves no witness

"A majority of disks that goes back unnoticed keeps its history's id" was a known issue with an expected failure,
`RightDiskTest.aMajorityThatHasGoneBackUnnoticedSellsInAnotherHistory`. It is now an assumption, and the test is gone.

## The proof

Take two runs that are the same up to a moment T.

- In the first, every machine loses its power at T, and all come back.
- In the second, every disk is copied at T. The cluster sells on, every machine reboots, and all start on the copies.

A copy at T is a state that a power cut at T can leave. A reboot empties the seals in both runs. Say that there is no
archive, or that it has nothing from after T. Then every voter starts with the same bytes, and hears the same from the
others, so it does the same in both runs. The clocks show a gap, but a long power cut leaves that too. Promise 1 has the
first run go on with no operator. So the second goes on too, and sells the lost seats again.

## What it does not prove

- **That the id must stay.** A new id after every power cut would be the same in both runs. It would stop clients that hold a
  lost position, but a new buyer still gets the lost seat. [It was tried](bugs/LOSS10-evidence-of-a-rollback-is-ignored.md#what-is-left),
  and costs every sound power cut a fork. So the loss is unavoidable, and the unchanged id is a choice.
- **Anything about a majority alone.** At the default `--rollback-tolerance`, an election with no seals needs every voter, so
  one disk that still holds a sale is enough to keep it. What must have gone back is every disk that held it, which is a
  majority. Under a lower tolerance the others go on without such a disk, and it raises the alarm when it returns.
- **That nobody knows.** A read replica, a view or a client may have seen beyond T. They can refuse the cluster, but they have
  no vote, and the cluster cannot wait for them, since they may be gone.

The same holds for old voters after a restore. If they share no archive with it, and no seal, then nothing that they
can read has changed since they stopped.
