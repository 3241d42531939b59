# Hung disks, hung reads and a leader that cannot be called

Edition `v5` of [the fault run](../docs/fault-run.md) has the faults behind [H2](bugs/H2-restart-beside-a-hung-disk.md) and
[H3](bugs/H3-leader-that-cannot-be-called-or-read.md).

**The usual check would have passed.** It asks whether anything commits, and such a leader still commits what is sent straight
to it, or what needs no disk. So these episodes offer a sale to the unharmed voters alone, and hold its wait to two seconds.

**The sale has to need the disk.** A count of one tag is cached, and so is an intersection while its memtables are still in
memory, flushed or not. With both, a leader whose reads hung passed. The episode now lists seats on new tags, and waits 15 s.

**RocksDB reads natively.** A preloaded library would need a C compiler, and the run needs only a JDK. The agent that holds
threads therefore also holds RocksDB's last Java methods before a read.

| Store | Faults | Voters, cores | Seed | Result |
|---|---|---|---|---|
| Before the fix of H3 | A leader that cannot be called | 3, 2 | 167202279 | **No sale in 30 s** |
| Before | Hung reads | 3, 2 | 894702047 | **No sale in 30 s** |
| Before | A hung disk | 3, 2 | 670144670 | Passed; H2 was fixed already |
| After | All three | 3, 2 beside a build | 505707266 | Each sale within 1.6 s. **Two restarts took over 30 s.** |
| After | All three | 5, 3 beside a build | 771822387 | Each sale within 2.2 s, of which other processes took 0.6. **One restart took over 30 s, and one answer was late.** |
| After | All three | 3, 4 | 620133549 | Passed: 17 episodes, each sale within 1.3 s |
| After | Every fault of `v5` | 3, 4 | 66718515 | Passed |

The restarts were of processes that [waited for a core](bugs/K1-K3-K4-limits-of-speed.md) for most of that time.

`v4` stays the default, which the suite runs. Giving way takes 1 to 1.3 s of the 2, which is too little slack for busy cores.
