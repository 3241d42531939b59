# An independent check of pools and picks

It read all of the feature against the contract, and then tried it on real nodes. It found no way to sell a seat twice, to pass a rule or a limit, to get a false
"none fits", or to give a key two outcomes. It did find ways past the memory account.

## What broke

| | |
|---|---|
| [Picks hold uncharged memory](bugs/picks-hold-uncharged-memory.md) | Declined picks, one at a time, ran a leader out of memory. |
| [A pool of many rows is Invalid](bugs/pool-of-many-rows-is-invalid.md) | From about 25,000 rows on. |
| [Made-up pools shut others out](bugs/made-up-pools-shut-others-out.md) | One token could take every entry. |

## What held

| Tried | Result |
|---|---|
| A node of `e82adefd`, from the three clients and over HTTP | Invalid, naming the field. Nothing commits. |
| Two such voters and one of this build, with either kind leading, from Python, TypeScript and HTTP | Invalid or Refused. Nothing commits. |
| That release's command line, on keys of picks | "None fits" shows as abandoned, and a sale as committed. |
| A pick whose own event takes a tag of the pool | It is given another. |
| A limit that sums a tag which is then picked | Declined |
| Receipts, a scoped token and a promotion | As for other appends. Each now has a test. |
| 3,000 pools of 660 seats, each picked from at once on a new leader | All were right within 4 s, and another client's appends waited 64 ms at most. One run, on four busy cores. |
| Eighteen other spellings of a file of rows | Fourteen gave the same pool. Four are not lists in JSON, and are refused with the line. |

Changes of a rule or a pool during a load or an attempt, ordered picks and follow-ups were only read, beyond what `PickSimulationTest` does.

## The change to the fault run's load

The load was wrong, and the store right. It put a committed pick into a group of several, which the guide and the `.proto` file rule out, so Invalid was true.
The checker is unchanged, and old picks are still resent by themselves. `PicksTest` holds the refusal.

## What is left

- While pools fill three quarters of their room, one is dropped after 250 ms without a pick, even if a chosen pick is still on its way, or waits for its other pools.
  With two of 190,000 tags in 440 MiB, each pick after a pause waited 300 ms for a new load. A pick whose every attempt takes longer than that could be Refused
  again and again. That was not reproduced.
- With 3,000 picks waiting for their pools, a plain append of the same client waited for nearly as long as they did. The cause was not traced.
- The chooser's balances and bitmaps have no checksum. By the code, a bit that makes a seat look free costs an attempt, since the judge decides. One that makes it look
  taken can give a false "none fits" until that seat's next event or the pool's next load.
- A change of a pool during an upgrade is answered Unknown, though nothing was changed.
