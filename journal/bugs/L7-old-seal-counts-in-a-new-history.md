# An old seal counted in a new history

Part of [one design](../who-may-vote.md).

## How it showed

A node was started on a spare machine, a loss was accepted, and a sale committed. The node was then started on its first
machine again, entered the new history as vouched for, and elected a voter that lacked the sale.

## Cause

Any process that was trusted in the old history was trusted in the new, though its node might already have made promises
there from another machine.

## Fix

The lineage lists the boot ids of all the processes that agreed to it, and only those count at once. They are trusted
since the base, so one that hangs, is replaced and enters later is [superseded](L6-replaced-process-still-votes.md).

## Test

`HistoryViewTest.trustFromTheOldHistoryIsWorthNothingInTheNew`, and
`SupersededProcessTest.aProcessThatEntersANewHistoryLateIsNotCoveredSo`.

## Cost

A voter whose machine reboots between agreeing and entering is not trusted. An emptied one counts as having lost data, so
with the third voter gone the loss must be accepted again.

## A restart just after the accepted loss

At first that held for any restart, as schedules M1 and M2 of [the fault check](../check-after-the-first-fixes.md) showed.

An operator's word now leaves the process's boot id in the machine's memory (`Consent`). A later process on that machine
and folder enters a history that lists it as if it were that process after a pause. The note goes before anything is
promised in the new history, so a disk that goes back cannot use it twice. Whoever enters as trusted is sealed at the
base in place of being vouched for, so it may also restart while it is refilled. In the model that is a founder which
restarts before the first entry. A restart before the history has begun still ends the order, which could otherwise take
effect long after anyone wanted it.

`HistoryTest.anEmptiedVoterThatRestartsNeedsNoSecondWord` failed before in both its cases, and
`butNotOneThatHasRebootedOrIsRolledBackToBeforeItEntered` holds the limit. The note is a new file beside the seals, which
`a69ddc4f` ignores.

## Review

By reading only. Nothing was found. `HistoryViewTest`'s lineage now lists every willing process, as the fix requires,
and its assertions are unchanged.

`Consent` was reviewed later. By reading, it holds against a crash at each step of entering, a second history that lists the same
process, and a run on another machine. One flaw was found. If the seals' folder could not be relied on when a process entered, the
note stayed, and would later have blessed a disk from before. It now goes whenever it can be reached, as a seal does.
`SealerTest.aConsentEndsEvenIf…` failed before. One that was out of sight just then still stayed.

The simulation's `enterHistory` had come to play only voters that can keep a seal. It now plays both kinds.

## A seal folder that is hidden just then

**How it showed.** That reviewer hid the folder, as a mount does, while a process entered the new history, and brought it back. The
note was still there. The process had counted at once, so its barrier could commit without the third voter. With a rollback to
before it entered, the note would have made it trusted again, beside a voter that knew of nothing which expired it.

**Cause.** The note was removed by its path, and a path that leads to nothing was taken for a note that is gone.

**Fix.** A process keeps open each note that it writes or relies on (`HeldFiles`). Before it promises anything in another history, it
empties the file through that handle, wherever it is by then. If that fails, it does not start. The seal of the history that it leaves
had the same flaw, and ends in the same way.

A later process that never sees the note cannot end it, but gains nothing from it either. It enters untrusted, as on another machine,
and the barrier that confirms it expires whatever the note could give. That part is by reading.

To make entering wait for the folder lost: an empty folder in its place looks like one that a cleaner has emptied, and the wait
would have no end.

**Test.** `SealerTest.orIfTheSealsFolderIsHiddenJustThen`, which was expected to fail and now also hides the folder behind an empty one,
`alsoOneThatAnEarlierProcessGave` and `andSoDoesTheSealOfTheHistoryThatItLeaves`. Each failed without the fix. They hide the folder by a
rename, and no real process was run under a mount.

**Cost.** A few open files for each word of an operator, until the history changes or the process ends. A hidden folder keeps an empty file.
