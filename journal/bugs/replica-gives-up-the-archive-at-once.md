# A read replica gave up the archive after one failed listing

## How it showed

`ArchiveCatchUpTest.anEmptyReplicaCopiesFromTheArchiveAndFromAVoterIfThatIsDamaged` failed once on an overloaded machine. The replica copied the whole log from a voter, and did not say why.

## Cause

One failed listing made it turn to the next source. The reason was not logged, but 14 seconds passed, and a listing may take 10, including the loading of the library. A fleet that starts together would meet the same.

## Fix

A read replica lists the segments up to three times, and says why. Beside an archive that hangs, its copy from a voter begins after 30 seconds instead of 10. Entries flow meanwhile.

## Test

`ArchiveCatchUpTest.anEmptyReplicaAsksTheArchiveAgainBeforeItBurdensAVoter`.
