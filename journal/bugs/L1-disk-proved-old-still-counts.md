# A disk that its seal proved old still counted

Part of [one design](../who-may-vote.md).

## How it showed

Every voter's volume went back to a snapshot while the machines ran on. Each logged that its disk was old, and then they
elected a leader and gave an acknowledged position to another sale. With one old disk of three, a second restart made
the status advise `vouch --all`, which lost a sale.

## Cause

The seal was removed, and what it had proved was kept only in that process's memory, where it barred vouching and
nothing else.

## Fix

The seal now also names the last entry that was applied. Before a seal that proves its disk old is removed, the vote
file gets its term, that committed entry as a floor, and its last stored entry. The floor keeps the node from voting for
a log that lacks it, and no voter that hears of it stands with such a log. The stored entry bars vouching until the log
has reached it. The status says that no safe command ends the wait. Healing removes the seal before it sets entries
aside.

## Test

`ProvenOldDiskTest`, `SealerTest.whatItProvesForgottenIsStoredBeforeItGoes`, and
`LostSaleScenariosTest.oneSealStopsAClusterWhoseDisksAllWentBack`.

## Cost

One more write to memory for each applied entry; not measured. The seal has format 2. Format 1 is still read, and
`a69ddc4f` takes format 2 for no seal, so going back counts as a reboot. The vote file may have one more field at its
end, which `a69ddc4f` ignores.
