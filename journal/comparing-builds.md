# Comparing builds and settings

Single tails of one build differ fourfold, so the benchmarks needed ways to compare within one run, and under one load.

**Later crowds follow the measured time.** Spreading them through it would have changed the run that counts. Each has a
phase of its own, so the existing merging across machines serves them too. A shell command switches the setting, since
it can make an HTTP call, move threads or write a file, and the product needs no switch for it.

**Another build's nodes get that build's JVM flags and ahead-of-time cache.** `--node-jvm=-cp` alone would have given
them this build's cache, which does not fit their jars, and so a colder start than their own benchmarks have. A small
process asks their classes for the flags. A log that is written beforehand is marked with their newest entry format. Its
files are still written by this build, so a change to the index's files will need more than that.

**The best rate of an overload comes from another cluster.** The overload's own ramp passes the peak while the code is
cold, and a search after it would meet a backlog and a drained stock. Either would lower the best rate, and so raise the
share. A hold that was refused, or never sent, now puts its seats on offer again. Before, they stayed claimed in the
driver, which by arithmetic would use up the stock within a minute of overload. A refused release still keeps its seats.

**Reads that the page cache hid are counted by thread.** Linux counts a process's reads of files and of sockets
together, and the nodes of `e82adefd` have no counter of their own. So the figure takes every read call of those threads
that reached the disk. It is too high if such a thread also reads sockets or new files, and too low if a thread ends, or
never misses the cache.

**A lost node is looked for before each start, and at the end.** A watching thread could miss one that is started again
at once.
