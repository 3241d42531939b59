# An independent check at the peak, on separate machines

## The question

Do the promises hold at 120,000 appends a second, on five voters in three zones, while processes are killed and paused,
links are cut and machines lose power? And how soon do commits resume? One machine cannot say: five voters and this
load do not fit on its cores, and its fault check runs at a few thousand events a second.
