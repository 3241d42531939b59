# Several addresses need the cluster's id

**The problem.** A list with no id was taken for whichever cluster answered at some of it. Three fixes
([one](bugs/pause-sends-new-clients-to-a-drill.md), [two](bugs/list-with-no-id-refuses-a-healthy-cluster.md),
[three](bugs/list-with-no-id-reaches-an-unrelated-cluster.md)) built a rule, `Unheard`, that counted silent addresses in three
languages. Each either refused a healthy cluster or let a wrong one through, and the last proved that no rule can tell a stale
list from a cluster that is down.

| Option, weighed by argument | Verdict |
|---|---|
| A better count | Two runs look the same, and need different answers. |
| Every list needs the id | One address says "whoever listens there" and means it. Every first example would need a look-up. |
| Refuse when the client is built | It fails soonest, but cannot say which id to give, since nobody has been asked. |
| **Ask the nodes, then refuse, with the list to give** | Chosen. It is the path that already refused a list of two clusters. |

A history that a client is given names its cluster, so it counts as the id. `status` and `init` are how one learns the id. A
folder names its nodes by itself.

**What stayed.** `AddressList.mayBeAway` is a few lines of the old rule. It chooses between a wait and an error when only
another cluster answers, and never which cluster is used. Nodes still list `knownAddresses`, which only clients of `e82adefd` read.

**A wrong guess.** A client with a history, which had not yet heard its cluster, was first given the same rule as a running one.
`test_short_calls_notice_a_restore_beside_a_machine_that_is_lost` showed that it then never reports a restore beside two lost
machines. It waits only beside a rehearsal, as before.

**Read replicas** had the same bug: see [its file](bugs/FIX5-list-with-no-id-reaches-another-cluster.md). A plain demand for the
id was no option there, since the Helm chart and `up` start replicas before the cluster has one. Their lists are exactly the voters,
which needs no id.

**One name that lists several hosts** is one address. If its hosts are of two clusters it is refused. At first the old rule went for
names too, and an independent check showed the cost: with the real cluster paused, a name led to a rehearsal at one of its hosts, which
`e82adefd` refused. So the rule's count of silent hosts is back for names alone, as `AddressList.doubtAbout`. To demand the id of every such
name would end the guess, but would stop programs that use a name for a cluster's voters, and `localhost` lists two hosts as well.

**What remains.** If the other hosts of a name refuse the connection, or too few are silent, the cluster that answers is used. Only the id tells.

**Earlier reproductions** that pass several addresses with no id can no longer set their cases up. `lab/known-bugs/upgraded` adds
the id, for commands as a launcher and for client libraries with `--naming`. It also gives `certs` its roles, and a scoped token
the keys in `OWN_KEYS`.
