# Going back to the previous release counted as a reboot

## How it showed

A tester of the operator's tools took one voter of three back to `a69ddc4f`, beside a dead one. Nothing committed until
an operator vouched.

## Cause

The seal had gained three fields and a new version. `a69ddc4f` takes any other version, and any further byte, for no
seal.

## Fix

The seal has that release's layout again. The last commit, its witness and a laggard's flag are in a second file, the
annex. `a69ddc4f` leaves that as it is, and it must not outlast that release's run, in which the node may have been
emptied. Every process of either release puts a new file in the seal's place, so the annex names the seal's inode, and
counts only beside it.

A whole second seal lost: each append would write both, and a kill between the two would look like a run of the other
release.

## Test

`SealerTest.itsFileHasTheLayoutOfThePreviousRelease`, `anAnnexEndsOnceThePreviousReleaseHasRun` and
`butNotIfAProcessDiedBeforeItsOwnSealWasInPlace`. The tester's script passes, with the real `a69ddc4f`.

## Cost

The formats 2 and 3 that L1 and K2 name are gone.
One more small file in memory. An append or a commit still makes one write. A seal whose annex is damaged, or that was
copied, proves only what one of `a69ddc4f` does. The seals of the builds in between, which were in no release, count as
a reboot once.
