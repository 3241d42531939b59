# H12. Virtual threads that load classes could hang a node

## How it showed

Only in the fault run's own process ([the thread dump](../fault-runs.md#a-hang-in-loading-classes)), never in a node.
But a node serves calls on virtual threads, and the first of each kind load classes.

## Cause

A virtual thread that loads or initialises a class keeps its carrier while it waits. The JDK may hand the lock that it
waits for to a virtual thread that has no carrier. If every carrier is waiting by then, nothing runs again.

## Fix

`CarrierWatchdog` looks four times a second. If virtual threads are queued, and all carriers are taken and have used no
processor time since the last look, it doubles the carriers, until the thread that all wait for has run. Then it gives
them back. That covers any class, the JDK's own too.

The fault run loads all its classes first instead. That takes 2.5 s, and a small node has no room for them.

`restore` has started no virtual thread since [downloads moved to platform threads](H12-hung-archive-share.md).

## Test

`StuckCarriersTest` holds every carrier of a node's process in a class's initialiser, which only a queued virtual thread
can end. On two cores it found that the first version stalled: a higher parallelism starts no carrier by itself, and
neither does work that enters a queue which is not empty. So the watchdog submits from new threads. The same case then
ended in 144 runs of 144, with 1 to 32 carriers.

## Cost

One thread. Calls that meet the hang wait for half a second or more. A node that is embedded in a test does the same for
that process's other virtual threads.

## Review

By reading, a false alarm on starved cores only lends carriers, which are given back. Small replicas that were paused
under load on such cores ended with about 60 threads. The hang itself was not provoked again.
