# What the documents admitted, and where they disagreed

An independent list of the promises of `d09e3105` ended with 37 admissions and 24 contradictions. Each was held against the code and the guides again, by reading, as was the roadmap's
"Not built yet". Nobody else has checked these verdicts.

- **Fixed:** it has a file in [bugs/](bugs.md).
- **Open:** it breaks a promise or the brief, and has a line in [the known issues](../README.md#known-issues).
- **Stands:** it breaks neither, for the reason given.

## Admissions

| | What was admitted | Verdict |
|--:|---|---|
| 1 | No log of 30 billion events; 1,000 nodes only on earlier builds; short of the rate on a busy host | The sizes are untested, and the README says so. The model's tail latency is **open**. |
| 2 | A crowd slows other appends | **Open** |
| 3 | Catching up slows commits | **Open** |
| 4 | A power cut needs every voter, or a vouch; a long fork on a full disk | The fork is fixed. The wait stands: a rebooted disk cannot be told from an old one, and the brief prefers a refusal to a guess. |
| 5 | Unknown beside Refused; late and missing answers | Unknown stands, since a lost answer allows nothing else and a resend settles it. Late answers are **open**. |
| 6 | Two rivals with nil UUIDs both succeed | Fixed |
| 7 | Resends without a key | Fixed for requests with UUIDs. With no identity at all, a resend cannot be told from a second order. |
| 8 | UmaDB's clients see a gap; a small replica's old reads fail | Stands. No event is missing in the gap, and a failed read is no wrong one. |
| 9 | No rule until one is set; misspelt types; a second release | The guide's checkout and the check of names are fixed. That a store enforces only the rules that it was given stands. |
| 10 | A rollback of most disks may go unnoticed | The contract excepts it. The archive's checks are fixed. That the history keeps its id is **open**. |
| 11 | The right disk gives way with no alarm | Fixed, but for two rare cases, which are **open** |
| 12 | The last 250 ms | Fixed |
| 13 | A false vouch or adoption | Stands as the operator's override. Whatever evidence there is now refuses it. Unpinned positions after it are **open**. |
| 14 | `--accept-loss` may keep the id | **Open**, with 10 |
| 15 | `init` after the loss of every disk | Stands: it is the command that founds a cluster, and nothing runs it by itself. |
| 16 | A promotion loses the last appends, cannot see cut-off voters, and read little | It reads the whole log now. The rest stands, since replicas are asynchronous and a dead region cannot be told from a silent one. |
| 17 | The archive lags, is not scrubbed, and an old copy is valid | The lag beyond five seconds is fixed. The rest stands: it is a copy beside the voters' disks, and `backup --check` finds damage. |
| 18 | Exports drop records; a broken pipe passes | Fixed. For an export of `d09e3105`, the broken pipe is **open**. |
| 19 | A restore takes rules back, and releases holds whose payment it lost | The rules are fixed, but for the first one, which is **open**. The holds stand: the restored log has no such payment. |
| 20 | A declined follow-up is not tried again | Stands, since it must end exactly once. The status counts it. |
| 21 | Any writer can have a fan forgotten, who may then buy again | Stands. A scope can withhold that type, and whoever can be recognised has not been forgotten. |
| 22 | One wrong index is enough | Fixed for appends, for the index's files and for most of its memory. The rest is **open**. |
| 23 | Damage before the anchor; sampled hashes; a foreign folder passes `verify --data` | The first is **open**, for logs of format 3. The others stand: every checksum is read, and a running node is compared with the others. |
| 24 | Positions with no history | Fixed for our clients, Axon and most appends. The rest is **open**. |
| 25 | An address list with no id | Fixed for rehearsals. Unrelated clusters are **open**. |
| 26 | Restarted voters believe a wrong clock | Fixed for follow-ups. For deadlines it is **open**. |
| 27 | A proxy's repeats; a group's status; `/dcb`'s 200 | Stands. The body has each member's answer, a key settles a repeat, and `/dcb` follows its specification. |
| 28 | `null`; a cut read's `head`; an absent `at_most` | Stands. A cut read says that it is, and a bound of 0 fails safe. |
| 29 | A rule change that timed out; `decide` with another follow-up | Stands. It is Unknown like an append, and a `RuleChange` has a key. A repeated decision gets its first outcome. |
| 30 | Parking; effects at least once; innocent messages; the relay's advice | The last two are fixed. The first two are the contract's. |
| 31 | Views: parked events, split appends, unchecked handlers, the fence, old SQLite, callbacks | The fence is fixed, and an old SQLite is refused. The rest stands: each event still takes effect once, and the status shows what is parked. |
| 32 | Silent changes of data | Fields that would be lost are refused, and Axon's null values are kept. That JSON has no classes stands. |
| 33 | No tokens by default; no encryption at rest | Stands. A node without tokens is for loopback, and the brief asks for neither. |
| 34 | Declined shows other types' balances | Fixed |
| 35 | Guessed keys; others' units and consumers; views' reports | Closing a guessed key is **open**. The rest stands, since a scope promises types and nothing finer. |
| 36 | Tokens outlive an unreadable file; a replica's certificate; no revocation list; rates per node | The first is fixed. The second is **open** unless the certificate is made with `--replica`. The others stand, and a new authority is the way to revoke. |
| 37 | Personal data in links, cookies and errors | Stands. Each goes only to whoever put it there or runs the system. |

## Contradictions

| | About | Verdict |
|--:|---|---|
| 1 | Crowds | The promise stays, and the bug is open. The roadmap's "use a rule" was no remedy, and is gone. |
| 2 | Two seconds | The promise stays. The six seconds are fixed, and a slow leader is open. |
| 3 | Deadlines | The promise stays, and late answers are open. The fault run's 3 s are its own slack, and `lab/blackbox` allows one. |
| 4 | Damage never spreads | The promise stays. See admission 23. |
| 5 | Known gaps | The table of verification lists them. |
| 6 | Empty disks | Too many stop the cluster. "Costs only time" was wrong, and is gone. |
| 7 | A new history after a loss | The promise stays. See admission 10. |
| 8 | How far a client follows | Through `sharedThrough` always, and beyond it if its term proves that. The guide to histories has both. |
| 9 | Summing limits | OpenAPI was wrong, and is fixed. |
| 10 | A counting rule with no bound | Both are right. HTTP refuses it, and over gRPC an encoder may leave out a 0. |
| 11 | An empty query | `returned` is the one exception, and each place now says so. |
| 12 | Who decides conflicts | The leader. The sentence on followers is gone. |
| 13 | A node that is not ready | The API guide has the whole list. |
| 14 | Bad input harms no other request | **The promise is narrower.** A message that cannot be split has no ids to answer, so its stream must end. |
| 15 | Scopes | The promise stays, and the leak is fixed. |
| 16 | Rules on a small node | The promise stays, and all rules together have a limit. |
| 17 | Guarantees on a replica | They hold. The guide adds that a small one needs a source for old events. |
| 18 | The log's time | Within a second of the median |
| 19 | Keys that a node made | They stay open, and the protocol's comment says so. |
| 20 | Reasons for Declined | Both lists are complete. |
| 21 | What may be deleted | `index/`, and what a guide names |
| 22 | One shared disk | It reaches the rate, with answers seconds late. |
| 23 | UmaDB's clients | They run unchanged, with the listed differences. |
| 24 | Two cores | The suite has not passed there, and the README says so. |

## Not built yet

Taking over from a statement that hangs in SQLite broke a promise of views, and is fixed. Axon's `tokenAt` under `--read-types` needs the types, and is open. A follow-up that falls due behind a burst is late, which
the contract allows. The other rows are features or speed.
