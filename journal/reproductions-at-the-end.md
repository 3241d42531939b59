# Every reproduction, at the end

Since [the last such run](known-bugs-again.md) the append path was rebuilt, and spares, slow voters, picks, balances and
format 6 were added. So the 309 scripts of all earlier bugs were taken to `f2594d53`. **None found a loss, a wrong answer
or a regression.** One shows its bug, which is a known issue, and one pointed to a limit that no document had named.

| Outcome | Scripts |
|---|--:|
| Passed at the first run, as written | 193 |
| Passed at the first run, with the changelog's upgrade steps (`lab/known-bugs/upgraded`) | 78 |
| No verdict without those steps, and passed with them | 5 |
| Did not pass on starved cores, and passed a second run with more room | 3 |
| Can no longer judge; an adapted copy in `lab/known-bugs` passes | 16 |
| Need `2f8ca06c` beside this build; they pass when rolled through each release | 8 |
| Need a format or an upgrade that is gone; they pass with today's | 4 |
| Checks a way back that is gone | 1 |
| **Shows its bug** | 1 |

The adapted copies that `lab/known-bugs` already had all passed, and so did
`limit-restarted-majority-leaves-calls-unanswered`, on `b7a3142a`. The other `limit` scripts show open bugs, and were not
run.

## How they ran

Eight to ten ran at once on ten cores, which were nearly always full. The 78 were chosen by what their text calls, such as
`certs` or `promote`, and were not tried without the steps. Four of them had `e82adefd` as the previous release.

A node that uses its ahead-of-time cache compiles much at its start, which is wasted on a node that lives for a minute.

| A node's flags | Processor time of a start, one run each |
|---|--:|
| With the cache, as usual | over 20 s |
| With no cache | 7.9 s |
| The cache's classes, with no eager compiling, no profiles, no check of the file and no touching of the heap | 5.5 s |

So after about twenty scripts nodes had no cache, and after about forty its classes alone. Nothing else differed
from the usual flags, and the heap was still touched.

## What shows a bug

**`s3-small-replica-with-a-bucket-outgrows-200-mib`** reached 215 MiB. [Its cause](bugs/HANG7-small-replica-with-a-bucket.md)
is the AWS library's classes. Flags have been tried, and leave no margin. What remains is a second way to read a bucket,
with its own signing, retries and failures, which is no cheap change. It stays open.

## The limit

`followup-costly-one-never-ends-under-load` first requires that an ordinary append commits, with the follow-up's query as
its condition. That has 1,000 items, and every arriving event has a tag of each. Earlier runs blamed a busy machine when
this failed, and it has passed on a quiet one. Here it failed on quiet cores too.

| Build | Events offered a second | The append | The follow-up |
|---|--:|---|---|
| `e82adefd` | 36,000 | Refused for 20 s | Not reached |
| `f2594d53` | 36,000 | Refused for 20 s | Not reached |
| `f2594d53` | 20,000 | Refused for 20 s | Not reached |
| `f2594d53` | 15,500 | Committed after 13 s | Ended |
| `f2594d53` | 8,000 | Committed after 0.5 s | Ended |
| `f2594d53` | 31,000 and 33,000 | Left out | Ended after 6 and 8 s |

Each is one run. So a condition that is checked more slowly than its events arrive never settles, though a follow-up with the
same query still ends at twice that rate. The cause of that difference was not traced. The append is refused, so no
answer is wrong.

## Starved cores

| Script | First run | With more room |
|---|---|---|
| `commit-costly-clause-stalls-everyone` | **Failed:** two elections, and a bystander waited for 6 s of 25 | No election; its longest wait was 0.5 s |
| `s3-failing-deletes-hold-the-archive-back` | No verdict: it ends its load at a lag of 13 s, and did so after one sale | Passed |
| `hang-replicas-refuse-appends-under-an-unready-parent` | No verdict: a node with no compiler did not start in 60 s | Passed |

Since the first could have been a regression, both builds then ran it side by side, on three cores each. All six passed.

| Build | Elections | The bystander's longest wait, s |
|---|---|---|
| `e82adefd` | 0, 0, 0 | 1.4, 1.0, 1.3 |
| `b7a3142a` | 0, 1, 0 | 1.2, 1.4, 1.3 |

## Those that needed the upgrade steps

`client-late-copy-of-a-delete-wipes-the-new-consumer`, `client-stale-receipt-closes-the-orders-key-for-good` and
`python-traced-subscription-dies-with-its-node` lacked the id in their lists. `scope-large-follow-up-kills-a-smaller-successor`
lacked a certificate's role, and `client-scoped-token-cannot-repeat-a-decision` its token's own keys.

## Those that can no longer judge

Eight copies are new. An independent reading found the same expectations and time limits in each.

| Script | Why it gives no verdict | The copy |
|---|---|---|
| `disk-damage-before-an-uncommitted-entry-keeps-a-node-down`, `disk-truncation-at-a-damaged-entry-stops-the-node` | A leader writes only what a second voter has checked | Five voters, one of which outlives the majority |
| `disk-log-on-its-own-mount-crashes-at-each-copy` | It had no end last time, since its filler compresses. It was not run again. | Random data |
| `copy-damage-at-the-archives-end-stops-both` | An upload came before its appends had ended | An interval of 15 s |
| `client-retry-parked-adopts-a-new-history` | It waits for a bare position after a restore, which is refused | It waits for the cursor |
| `client-stale-node-poisons-new-clients` | Its two addresses have no id | The id, and a restore that keeps it |
| `tls-p521-key-starts-but-cannot-be-reached` | Its own certificates name no role | They do |
| `followup-costly-one-never-ends-under-load` | The limit above | The same load, with no ordinary append |

Three of these copies gave no verdict at first, through my mistakes. One filled the log with 200 large events, and a node
asks for segments only if it lacks an event for each KiB of one. One gave the old cluster's id after a rehearsal's restore.
One left the cluster's name out of its certificates.

Eight had copies already. `runbook-history-from-read-json-strands-every-hold` **reports its bug,** since it waits 10 s for an
imported hold that [rightly keeps its 25](check-of-delays.md). These gave no verdict: `client-spring-retry-blames-good-events`,
`copy-one-bad-bit-hides-the-rest-of-a-cut`, `known-false-vouch-lets-a-clients-old-after-sell-twice`,
`known-salvage-has-no-rules-so-a-follow-up-breaks-one`, `runbook-longest-salvage-misses-acknowledged-sales`,
`runbook-payment-for-a-lost-hold-sells-a-seat-twice` and `runbook-restore-sells-before-the-rules-are-back`.

## Those for earlier releases

Eight grow a cluster of one under `2f8ca06c`, and roll it straight to this build, which is refused now. They were not run as
written. Such folders may still exist, so `lab/known-bugs/through-releases` rolls them through `d09e3105` and `e82adefd`, and
all pass: `consensus-old-founder-elects-itself`, `consensus-one-old-disk-makes-the-majority-drop-its-log`,
`disk-grown-cluster-is-not-asked-for-a-repair-at-start`, `upgrade-earlier-seal-of-a-sole-voter-sells-twice`,
`upgrade-early-adopt-lets-a-snapshot-sell-twice`, `vote-accept-loss-beside-a-leader-stops-the-cluster`,
`vote-forked-founder-never-heals` and `vote-refilling-founder-leads-the-new-history-alone`.

The rest check what went with the code for `d09e3105`. Each was changed for one run, and no copy is kept.

| Script | As written | Changed |
|---|---|---|
| `upgrade-replica-that-is-too-old-stays-ready` | No verdict: format 3 is refused | Passes with formats 5 and 6 |
| `upgrade-changed-term-spreads-before-format-4` | The same | Passes at format 5 with random filler. With its own filler I ended it after 227 s. |
| `upgrade-going-back-after-a-vouch-ends-the-archive` | Not run, for the same reason | Passes with `e82adefd` and format 5 |
| `upgrade-up-never-resumes-after-a-removal` | **Reports its bug:** `up` refuses a folder of `2f8ca06c`, and names `member adopt`, as the changelog says | Passes after that command |
| `ops-no-way-back-from-a-trial-upgrade` | No verdict: format 1 is refused, and there is no way back | Its folder of `4f49d9d` opens whole, and takes an append |

## After the last fixes, and the manual's rewriting

The 26 `recipe-` and `runbook-` scripts, some of which run the manual's own commands, passed on `b7a3142a`. Four of them ran as
their adapted copies. They passed again on `7444a24a`, and so did the 15 scripts of the bugs of `e82adefd`. Seven ran at once
on six cores, with no ahead-of-time cache. The others were not run again, so they say nothing of what changed after `f2594d53`.

## The demo

From a fresh clone of `fdf3c82e`, with no `JAVA_HOME` and on two cores, `./kestrel demo` took 81 s, of which the build is part.
Maven had its libraries already. The audit held, and commits paused for at most 525 ms.
