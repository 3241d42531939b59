# Hung disks, hung reads and a leader that cannot be called

Edition `v5` of [the fault run](../lab/harness/FAULT-RUN.md) has the faults behind [H2](bugs/H2-restart-beside-a-hung-disk.md) and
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

`v4` stayed the default at first. Giving way takes 1 to 1.3 s of the 2, which is little slack for busy cores.

## As the default

| Run of `v5` | Result |
|---|---|
| Those three faults, 3 minutes, 200 a second, 3 cores | Passed 12 episodes. Of 20 sales, 13 came within 1 s and one after over 2 s, which the check excused. |
| Seed 223519329, TLS, 1,500 a second, 3 cores, the run with a heap of 3 GB | **Two of 476,165 answers were late,** by 0.2 and 0.4 s beyond the slack. Both came in the load's first seconds, before any fault, and said that the client's own thread was busy. An earlier build had one late answer with this seed, after every node had restarted. |
| Seed 822195516, the suite's short run, on busy cores | **It did not heal** when the disks of a wiped majority came back. It drew none of the three faults. A term had begun 0.6 s before the wipe. By reading, its first entry reached the archive but not the intact voter, which then counted as having lost data. |

Neither failure has been fixed.
