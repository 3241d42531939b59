# An address list with no id refused the only cluster there was

**Found by** an independent check of [the fix for drills](pause-sends-new-clients-to-a-drill.md) (`address-list-with-no-id-refuses-a-healthy-cluster`).

**How it showed.** With all voters up, new clients and commands were refused if the list had one voter and two hung read replicas. After a restore
without `--parent-dead`, one stopped replica beside three voters was enough.

**Cause.** A replica that is away drops out of the members, so `Unheard` counted it against its own cluster. A restored cluster was allowed no such address.

**Fix.** Only a cluster that can be a rehearsal is doubted, and only if it does not outnumber those addresses. A silent one counts twice.

| Option | Verdict |
|---|---|
| Keep former members and replicas in the status | It would tell a hung replica from another cluster's paused voter. It needs new stored state, and was not tried. |
| Take a rehearsal that has a plain majority of the list | A drill on two of three machines would take sales while the third is paused. |
| **Count a silent address twice** | Chosen. That drill is refused, and three voters beside a hung replica are not. |

**Tests.** `UnheardTest`, `test_unheard.py` and `unheard.test.ts`. One row of `UnheardTest` demanded the first refusal, and was turned round.

**Cost.** A list with no id reaches an unrelated cluster at one of its addresses while the others are paused, as it did before the fix for drills. It
reaches a rehearsal that outnumbers the rest. A restored cluster still needs the id beside as many stale addresses as its own, or half as many silent ones.
