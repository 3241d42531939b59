# Benchmarks on several machines

## The problem

With `--connect`, one driver carried 30,000 appends a second to voters on other machines, and gave out before they did. It could not kill a node or give it a past.
`catchup` needed folders written and nodes started by hand, at an agreed time of day.

## Options

| Question | Not chosen | Chosen |
|---|---|---|
| Who decides | A coordinator that sends orders to agents needs a second copy of every scenario, as orders. | Every machine runs the same scenario. A step that belongs to one is marked so, and the rest wait for its result. One machine is the case with nobody to wait for, so there is one code path. |
| Percentiles | The worst or the mean of each machine's p99 is wrong: 50 slow calls on one machine are its whole p99, and half a percent of 10,000. | Histograms and counts of unanswered calls are added. |
| Gaps in commits | The longest of each machine's overstates, and the shortest may pair different moments. | Each lists its gaps of 5 ms or more. They are moved to one clock, by the quickest of 20 round trips, and intersected. |
| The seat map | A copy on each machine would go on offering seats that another had sold, and refusals would pile up at the most wanted shows. | Each sells its own section of every show. Fans, shows and the crowd's code are shared. |
| The ledger | As JSON numbers, 17 million positions would be about 350 MB. | Six bytes an event |

## What differs from one machine

- Rivals for a seat are always on one machine, though on different servers.
- A refusal must be no older than what its own machine had been told, not than what any had.
- `partition` needs proxies in one driver, so it is refused. To lose a zone, cut it off from outside during `onsale`, and read `longestGapMs`.

It has run only as several processes on one machine.
