# A slow node gave up its copies of the log

## How it showed

In the fault check, a restarted voter on full cores gave up three copies of the log. Twice "too few other voters say that
they serve", while both did, and once "the file is shorter". The checker found both causes by reading.

## Cause

A copy asks the other voters for their backing ten times a second, and gives each question one second. One late answer
counted as a no.

A source held compression back for five seconds after each request for a file. A copier fetches nothing while it checks
what it has, so a slow one found its files compressed when it came back.

## Fix

If too few answer in time and none says no, a copy that has begun lets entries flow and asks again, for up to 30 seconds.
It still needs the same majority's yes, within a second of the question, before it pauses entries again and before its
files are used. Giving the question more time lost, since a late yes may no longer be true.

A source that is holding compression back takes that question as a sign that the copy goes on. It waits ten seconds after
the last.

## Test

`RestartAfterCopyTest.aCopyOutlastsAnswersThatComeLate` makes every second answer of one voter late, and no copy ended
without the fix. `aSourceCompressesNothingUnderACopyThatIsSlow` holds a copy up for 14 seconds, and fails unless the
questions count. The fault check's run has not been repeated with this fix.

## Cost

A copy whose witness has died goes on for up to 30 seconds, beside the entries, before it is given up. Compression
resumes five seconds later, and one node's copy can keep it waiting at a voter that was lately another's source. A copier
that is silent for over ten seconds can still find its files compressed, and fetches those again.
