# An operator's JVM flags stopped the start

## How it showed

`KESTREL_JAVA_OPTS=-Xmx300m` ended in "Initial heap size set to a larger value than the maximum heap size". So did a
large `-Xms`. Another collector was refused as a second one, and `MaxRAMPercentage` was ignored.

## Cause

The launcher relied on the later of two flags winning. That holds only for the same flag.

## Fix

`OperatorFlags` leaves out those of ours that contradict the operator's, in that variable or in one that every JVM
reads.

## Test

`OperatorFlagsTest` starts a JVM for each case, and reads the heap that it chose.

## Cost

None on the path of an append.
