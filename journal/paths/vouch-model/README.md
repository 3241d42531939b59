# A model of one vouch

[The rejoin model](../rejoin-seal/README.md) has one history. This one adds the step to a second: a vouch beside a
working leader, and disks that go back to before it. `java -Xmx5g VouchModel.java 1 1 [RULE]` visits every state within
a minute, and `results.txt` has the output.

Three voters elect, append, store and acknowledge. One plain vouch may begin at any moment, and its survey may miss the
leader. Voters restart and reboot at will. All disks are copied once, before the new history begins. Any voter with a
seal of the new history may go back to its copy, and one voter may go back with no seal.

Two things are checked: the old history sells no position twice, and after a true vouch it has no sale that the base
lacks. Both hold in all 3,796,115 states of one term and one entry. Each of these rules is needed, and without it the
search prints a run that loses a sale:

- A pledge stops its voter.
- A pledge outlasts a restart.
- A pledge is refused if the log ends beyond the base.
- A seal of the later history keeps an old disk out of the earlier one.

## Limits

The bounds are small, and larger ones were not run. With one term, no leader is elected after another. An election is one
step, and ends every earlier leadership. There are no floors, releases of pledges, second vouches or accepted losses, and
nothing is sold in the new history. Only the random walks of `ForkSimulation` have those.
