# Cold look-ups in batches

## A question for separate machines

Three voters on one machine got about 50,000 reads a second from its one disk, and 120,000 appends need 70,000 or more. No run on one machine can say whether the rate
is carried with a disk for each voter. Five voters of 8 cores, the size that the target names, and four machines for the load can.
