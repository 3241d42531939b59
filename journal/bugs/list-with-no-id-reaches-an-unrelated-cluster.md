# A list with no id reached an unrelated cluster while its own voters were paused

**Found by** `UnheardTest`, as what [the narrowed rule](list-with-no-id-refuses-a-healthy-cluster.md) had left open.

**How it showed.** Two voters were paused, and a test cluster ran at the third address. New clients used it. They also used a drill that had three addresses beside one silent.

**Cause.** A client could not tell another cluster's paused voters from the answering cluster's hung replicas, since those drop out of its members.

**Fix.** Each node remembers the addresses at which it has seen a member, and its status lists them as `details.tree.knownAddresses`. Those count for nothing. So the rule can
be strict about the rest: no cluster is taken if silent ones outnumber its own, and a possible rehearsal is not taken beside any.

**What no rule can do.** If the other addresses *refuse* connections, take two runs. In one, the real cluster is down there, and a drill or a test cluster has the rest. In the other, the
answering cluster is the real one, restored or founded in just that way, and the list is stale. The list, the statuses and the refusals are the same, so the client acts alike, and stale lists
must go on working. That also holds for one silent address beside one that answers, which is a list with a machine that is off. Only the id tells.

**Tests.** `UnheardTest`, `test_unheard.py` and `unheard.test.ts`, with the same rows.

**Cost.** The addresses are kept in memory, up to 128. A list needs the id if most of it is silent, and has been since before the answering nodes started. So does a restored cluster's, with one such address.
Nodes of the previous release list none.

**Later.** An independent check (`client-list-with-frozen-replicas-is-refused`) was refused by a healthy cluster, with a list of replicas that had other names, or whose one live replica had restarted. So
former replicas may hide under other names as voters may, and the rule for unrelated clusters does not apply if a replica answers.

**A rehearsal with most of the list** was taken while the last address refused connections. It no longer is if the list has fewer of its nodes than it has voters: such a list was written for another
cluster. The row `a/b/c, a/b/x` of `UnheardTest` failed before, and Python and TypeScript have the same. A cluster that was restored without `--parent-dead` onto a changed machine needs a new list, or the id.

| From the other side, by argument | Why not |
|---|---|
| A rehearsal refuses callers that do not name it | The guide of `d09e3105` prints the restore without `--parent-dead`, which cannot be added later. Clusters that serve from such a restore would refuse every list with no id, and all plain HTTP. |
| It refuses them only at its parent's addresses | That is the same restore, made in place. Backups do not record the addresses either. |

So a rehearsal with all of its voters in the list, and any unrelated cluster, is still taken while the rest refuse connections. `anUnrelatedNodeIsNotTakenBesideTwoStoppedVoters` is expected to fail.

**The last option** is to refuse that case too: one sole voter that answers, beside two addresses that refuse. But `d09e3105` serves a program whose list has three local ports while `up --nodes 1` runs, and the two look
the same. It would not end the bug either, since an unrelated cluster with all of the list looks like the right one in every way. A list with the id is exact, and `init`, `up` and `status` print one.
