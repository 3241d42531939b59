# Mutation tests of the sequencer

**Problem.** Two simulations compare every verdict with a plain scan, and we took that for enough. PIT's stronger operators showed
otherwise: 339 of 1,080 mutants survived.

| What no test of this module saw | Why | Now in |
|---|---|---|
| An append that changes more than 16 balances | The simulation has six tags | `BalancesTest` |
| A count carried over to a rule with another tag or other types | Too rare a draw | `BalancesTest` |
| Balances that are never counted | Findings that fall short are sent back, and the simulation does not ask that they ever pass | `BalancesTest` |
| A window that forgets what the index lacks, or miscounts its size | The same: appends wait, and no verdict is wrong | `WindowTest` |
| A tag and a key of the same name | The simulation never draws one | `WindowTest` |
| Needless questions to the index, and the guards of `Sequencer` | Only answers were compared | `FindingsTest` |
| Who has the turn, and for how long | The tests of a crowd measure outcomes, within wide bounds | `LineTest`, `RecentLosersTest` |
| What operators are shown | It had no test here | `RuleActivityTest`, `ContestTest` |

**Choice.** Scenarios, and not wider simulations: other draws would change what every seed replays, and a scenario says which rule broke.
None of them found a bug, and no product code changed.

## The survivors

    mvn -Pmutate test -pl server/sequencer -am -Dthreads=8 -DmutationUnitSize=20

It takes six minutes on 8 cores. The code has grown to 1,108 mutants, of which 81 survive. None changes whether an append commits.

| Survivors | Why they change nothing that matters |
|--:|---|
| 33 | A shortcut is taken less often, and the long way gives the same. `Window` (14) and `Slice` (10) look at slices or postings that hold no match. The rest are in `Findings` (4), `Sequencer` (2), `Balances` (2) and `Contest`. One in `Balances` can change which of several broken rules is named, and any may be. |
| 13 | Which of two ways to the same result is used, or whether a result is kept: a list or a map in `Balances` (6), what `Postings` (3) and `Findings` keep, and how far `Slice` walks and from which tag (3) |
| 11 | How large an array is made, or how soon it grows. It always has room. `NameChains` (10) and `Slice`. |
| 8 | Another hash that is as good: `-` for `+` in `RecentLosers` (3), `Contest`, `Loss`, `Sender` and `RuleActivity`, and probing downwards in `NameChains` |
| 9 | When waiters who have been answered are dropped from memory: `Turns` (5) and `Line` (4) |
| 4 | How soon `Line` stops counting a client's departed waiters against it. That can move a place in a line, and nothing is promised about it. |
| 3 | A test for null that cannot fail, there for a pattern or the static analysis: `Slice`, `Turns`, `Window` |

**A wrong guess:** that every survivor in the size of a table affects only memory. One made the table of `NameChains` smaller than the
tags of one large append, so that the serial step would never end. It has its scenario now.
