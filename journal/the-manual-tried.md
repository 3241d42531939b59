# The manual, tried by a first user

The manual had been rewritten at half its length. This check followed it on local clusters on two cores, from
`4fa9b415e` on, and looked above all at the new features and at sentences that no test runs. It found no loss and no
wrong answer.

## What was tried

| Subject | Steps | Result |
|---|---|---|
| Picks | The command line, curl, Python and TypeScript; resends; all five `problem`s; with follow-ups, conditions, limits, a rule that sums, a consumer's receipt and scoped tokens | As documented |
| A rush | 150 picks of two from 32 threads, for 196 seats | Each seat was taken once |
| Balances and reads by time | The same four ways; offsets, fractions of a millisecond, reversed ranges, times with no zone | As documented |
| Export and import, backup and restore | A log with pools, picks, closed keys, a pending follow-up and a consumer | The same balances, resends and counts by time in both new clusters |
| A spare | A voter died; later `down` and `up` | Swapped after the ten seconds. A pending hold was released by the new leader. |
| Recovery under picks | An emptied disk, a damaged segment, and a vouch after all seals were removed with one voter away | 1,491 acknowledged picks of 2,982 distinct seats, which were exactly those in `balances` |
| Recovery without load | Accepting the loss of two disks; every disk rolled back behind the archive; the archive away after a reboot; `salvage`; `restore --parent-dead` | As documented |
| A pool's rows | 18 variants of a file, and by hand a byte-order mark, UTF-16, Latin-1, curly quotes and CSV | 14 variants, the mark and UTF-16 were accepted. The rest were refused with the line and the cause. |

Not tried: the Java client, a full disk, a promotion, a bucket, five voters, and `member replace`.

## What was mended

- After a power cut the status said "n2 is not ready: n3, which cannot be reached". It now says "it needs n3, which …".
- `kestrel append --pick` printed only its first position. It now prints the last too, which numbers its follow-up.
- `kestrel read --type A,B` matches nothing, while `balances` and `rule set` split at commas. A type may hold a comma,
  so that stays. The help and the manual now say to repeat the option.
- The manual spoke of a list of pools. No call lists them.
- A scoped token needs the rule's types for `balances` even if it names others.
- `KESTREL_JAVA_OPTS` does not reach the nodes of `up`, and an inherited `KESTREL_ARCHIVE` is in neither the next `up`
  nor a node's `command`. The manual now says both.

## Left as it is

- The voter that the spare replaced was not killed on purpose. Its process ended with no line in its log and no crash
  report, on a machine with free memory where other tests were killing nodes. The cause was not found.
- After a swap, commands that use `cluster.json` still try the former voter, and can advise starting it.
- The status of a cluster that is behind its archive offers a restore or a loss. Only the manual says to put the
  current disks back, which loses nothing.
