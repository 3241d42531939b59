# Zones

**The problem.** Nothing knew where a node stood. By arithmetic, two calls in three went to a front in another zone, a replica's parent was in another as often, and three of five
voters could share a zone with no warning.

| Question | Chosen | Not chosen |
|---|---|---|
| Where is a zone kept? | In the node's settings, and told when it connects. A moved machine needs no command, and no entry format changes. The price: a voter that has been silent since this node started has no zone, so no warning counts it. | In the log, with the voters |
| How does it travel in the tree? | At the end of each message, and in an answer only if the request had one. Replicas of protocol 3 go on reading. | A layout by the peer's version, which is not known before the first call |
| A client's front | Those of its zone, however few. The leader of five is spared first, so a zone with only the leader spreads over all. | Weighing by load: a client cannot see how many others its zone has |
| A replica's parent | Own zone first, then the least depth. Each summary carries one vacancy for each zone. A move goes only nearer, or as near and shallower, so moves end. | Finding vacancies through the sample of eight replicas: it would build long chains |
| The list of replicas | Has one of each zone. A lone replica among 500 was otherwise offered to 1.6% of refreshes. | A longer list |
| Preferring a leader | A handover by a leader that is well | Priorities in the election: when that zone is the one that failed, every commit would wait out its head start |
| Who says which zone? | A setting, with which the successor must agree. So settings that differ cannot pass the lead in a circle. | An entry in the log, which would need no restarts, but a command in four interfaces |

These were weighed by argument. None of the losers was built.

**Flapping.** A voter can seem well as a follower and fail as a leader. So the wait doubles with each handover, from 30 s to 64 minutes. Each node counts its own, so with four others
taking turns it can take four times as many handovers to get there. A restart forgets the count.
