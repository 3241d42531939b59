# Every reproduction, again

The 296 scripts of the bugs of `a69ddc4f`, `2f8ca06c` and `d09e3105` ran on a busy machine, on three builds.

| Scripts | Build | Passed at once |
|---|---|---|
| Crashes, hangs and misleading reports, and the earlier ways to stop a node | `eea36ca2` | 75 of 79 |
| The other earlier ones | `1a1b446d` | 109 of 123 |
| Losses and wrong answers, and six from above again | `cf911f7f` | 85 of 101 |

**Two bugs had come back,** and their scripts pass on `cf911f7f`: [a large follow-up ended a small leader](bugs/follow-ups-under-rules-kill-every-leader.md#a-third-copy), and
[a leader whose large packets hung kept its office](bugs/leader-stays-whose-large-questions-hang.md). No test of the suite had noticed either.

In the end 273 passed as they are written. Of those, three had lacked a Python package or met a variable of my shell. Three more gave no verdict on full cores, and passed on quieter ones:
`followup-costly-one-never-ends-under-load`, which gave none on `d09e3105` either, `commit-declines-run-the-logs-time-ahead` and `s3-failing-deletes-hold-the-archive-back`.

| The other 23 | Outcome |
|---|---|
| Eleven that roll from `2f8ca06c` | They pass through `lab/known-bugs/through-previous`. |
| `upgrade-both-releases-have-the-same-name` | It passes with `d09e3105` as the earlier release. |
| Four with an adapted copy in `lab/known-bugs` | They pass. `copy-one-bad-bit-hides-the-rest-of-a-cut` gave no verdict at its first try. |
| `known-false-vouch-lets-a-bare-after-over-http-sell-twice`, `s3-small-replica-with-a-bucket-outgrows-200-mib`, and the adapted `runbook-restore-sells-before-the-rules-are-back` | **They show their bugs,** which are known issues. |
| `disk-damage-before-an-uncommitted-entry-keeps-a-node-down`, `disk-truncation-at-a-damaged-entry-stops-the-node` | **No verdict.** A leader whose followers are dead wrote no entry, which they need. |
| `disk-log-on-its-own-mount-crashes-at-each-copy` | **No end** in 600 s. By reading, its filler compresses, so it never has twenty segments. |
| `copy-damage-at-the-archives-end-stops-both` | **No verdict:** the archive was too quick. |

**Two changes to the scripts.** `through-previous` left a voter on `d09e3105` for good if it was rolled before the others, so `upgrade-traced-resend-is-stored-twice` showed that
release's bug. It now brings that voter along, and all eleven ran again. In the adapted `runbook-payment-for-a-lost-hold-sells-a-seat-twice`, the second buyer's `after` named no history, and is now
refused after a promotion. His payment tolerates one event from the start instead.

An independent reading found neither change looser. But a script that leaves a voter on `2f8ca06c` never starts a node of this build, so its pass speaks only for this build's
command line. Those are `upgrade-member-remove-leaves-two-voters`, `upgrade-status-as-json-omits-a-dead-voter` and `upgrade-both-releases-have-the-same-name`, which so compares the two earlier releases' names.
