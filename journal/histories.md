# Accepting a loss, forks, and other clusters

## The problem

`vouch --accept-loss` made an emptied voter count, and kept the history id. When the voter that had been given up woke, it served
its own events under the new events' positions, acknowledged entries that it did not store, and with a later term led again.
`verify` called all three sound. Three things had to fail together:

- Nothing told the old log from the new one.
- Chains were compared only at an equal index *and term*. Our forged logs kept their terms; real forks never do.
- JRaft acknowledges entries at or below its applied index without looking at them.

Separately, a node stopped when a majority of the voters *on its command line* showed another history. A restore that was tried out on retired
machines so stopped a whole cluster, which then advised emptying its folders.

## How the history changes

The options were weighed by argument. Nothing here is on the commit path, and nothing was timed.

| Option | Why not |
|---|---|
| Keep the id, and let healing replace the old voter's log | Clients and read views keep positions that now mean other events. It also moves the only copy of acknowledged events into `damaged/` unasked. |
| The emptied voter draws the id when it is told | It does not know who votes, or where they are. Two of them would draw two ids. |
| Commit the new id as a log entry | That needs the emptied voter to count in the old history first, which is the fault. |
| Change the id in a running node | Entries, votes, known commits, subscriptions and forwarded appends are all in flight across the change, and each needs its own fence. |
| **The most complete log draws the id, and each voter restarts its runtime into it** | Chosen. Healing already restarts the runtime in the process. Only trust is carried across, and the log is checked while nothing runs. |

One comparison then settles every other voter: is its last entry ahead of the new history's base? If not, the base's log holds all
that it has applied, and it follows. If so, it stops and keeps its folder. No voter stands until it holds the base, so it no longer
matters if an operator vouches for more voters than a majority.

A first design fenced a voter as soon as any peer showed a later history. But a history can be begun just as the old one finds a leader. That
one stray node would then have stopped all the others at their next election. So only a history that has committed fences anyone.

## Forks within one history

Vouching for a disk that was in fact rolled back still forks the log, and is outside the promises. It is now noticed. Each chain report says how far its
node has committed, another term below both marks is a difference, and a node whose log is longer than the others' compares at their marks. A follower holds every
entry that overlaps its log against its own copy before JRaft sees it. Overlaps come only from resends.

## Who may stop a node

Only the voters that its own log names, and only while it has no leader. A node that is being refilled passes through old memberships,
so it also waits two seconds for a call from a voter of its history that it has not yet heard of. One exception remains: a founder also asks the voters
on its command line that its history never had, since a disk from a cluster of one would otherwise be its own majority.

The test of this first passed with the fix taken out: a node keeps a connection to itself, and took that for such a call.

## Two voters and a hole

A hole in an uncommitted tail is given up when a majority lacks what follows it, and the node then counts as having lost data. With two voters
neither half works: the other is no majority, and one marked voter stops the cluster. But nothing commits without both, so if the other has lost nothing, its copy is
enough, and the tail goes without a mark.
