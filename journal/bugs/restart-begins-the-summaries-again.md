# A restart began the build of the tag summaries again

So did any passing I/O error. The build writes one run, which takes about six hours at 30 billion events, by extrapolation. A node that restarted more
often than that would never have had summaries.

## Fix

All that a run's writer keeps in memory between two partitions is its footer. So a build saves that footer now and then, with the next name (`BuildPlace`), after
the draft has been synced that far. The place names the span by the log's hashes, as a run does. Saving it adds a sixty-fourth to what is written.

## Test

`ResumedBuildTest`: the resumed run has the very bytes of one that was written in one go, also if the place or the draft was damaged.
