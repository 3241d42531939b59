# The scripts for K1, K3 and K4 passed on starved cores

## How it showed

CI showed it, and the tester who ran the fault check reported it.
All three passed in one run of CI, on a very busy machine, although nothing had been done about their bugs.

## Cause

Each compares with a calm phase of the same run, and that was starved too. Its p99 was 236 ms for the overload and
155 ms for the crowd. Before the catching up it was infinite, which made the slowdown 0. And the overload was only 1.05
times the peak that the run reached later.

## Fix

In place of a pass, they exit with 2 if that p99 is over 25 ms, or the overload under 1.5 times the peak. Both numbers
are a judgement. They are checked after the verdict, so whatever failed before still fails.

## Test

The figures of those three runs were given to the scripts again. Each exited with 0 before, and with 2 now.

## Cost

Busy machines give no verdict more often.
