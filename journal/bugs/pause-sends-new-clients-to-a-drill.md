# A pause of four seconds sent new clients to a restore drill

**Found by** an independent check of the admitted limits (`known-address-list-with-no-id-sells-into-a-drill`).

**How it showed.** A rehearsal had one of three addresses, and the two real voters were paused. With no id in the list, all three clients and
`kestrel append` confirmed sales of sold seats, in the rehearsal. With the id they got a final Invalid, and so did a client that was already running.

**Cause.** After a second, an address that had not answered counted for nothing. Whoever had answered spoke for the whole list.

**Fix.** One small class in each language, `Unheard`, finds the addresses that gave no answer and are no members of the cluster that did. Discovery, a
running client's check for strays, and the command's probe all ask it. [The guide](../../docs/operations.md#which-cluster) has the rule.

| Option | Verdict |
|---|---|
| Require the id | Lists with none must go on working. |
| Take no cluster beside any such address | It stops a list that still has a replaced voter, and a list of other names whenever a node is down. |
| Be strict only with a rehearsal | An import or a test cluster on the same machine does the same harm. |
| **Strict with a rehearsal. With any other, only if silent addresses outnumber its own.** | Chosen. A refused connection is what a stale address usually gives. |

**What is left.** A list with no id does not say what it means, so no rule is exact. An unrelated cluster is still taken if the other addresses refuse
connections, and any cluster is if it has all of them. Those look exactly like a sound cluster with an old list.

**Tests.** `aRehearsalAtOneAddressIsNeitherUsedNorBelievedWhileTheOtherVotersArePaused` in `HistoryScenarios`, for every client and the command, and `UnheardTest`.

**Cost.** A cluster that was restored without `--parent-dead` needs the id, or a list with no stale address. So does any cluster if most of a list is machines
that are off. A running client whose cluster has been replaced at a minority of its voters' addresses gets Refused, with the reason, in place of Invalid.

**Later.** This rule [refused healthy clusters, and was narrowed](list-with-no-id-refuses-a-healthy-cluster.md).
