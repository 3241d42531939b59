# An independent check of the later changes

It read changes that only their authors had read, and tried some on real processes. It found no loss, and fixed one gap:
[a waiting `receive` did not check its history again](bugs/receive-across-a-new-history.md).

## What held

| Change | By reading | On real processes |
|---|---|---|
| Questions without data (`baf804e4`) | No finding depends on an event's data, metadata or size. The leader still sequences and compares the whole append. `FlatReader` is that of `e82adefd`. | A leader of this build beside two voters of `e82adefd`, then three of this build. Each took 400 appends and groups twice, with clauses, limits, a summing rule, follow-ups and up to 300 kB of data an event. 2,472 were confirmed, none unconfirmed, and no voter was fenced. No limit was broken, and a resend with only other data was a reused key. |
| Pings for entries (`c1c25fe4`) | A ping waits behind a frame, never within one, and has no call that could be withdrawn. | No narrow link was tried. |
| Spaces in HTTP (`06a87705`) | A read that fails closes neither its JSON nor its chunks, so it cannot look whole, even in HTTP/1.0. `docs/api.md` said so before. | A long `receive` with a message, with none in HTTP/1.0, and with its consumer deleted. No read was made to fail. |
| Earlier names (`55b95880`) | One place reads a call's path. It renames before the token is checked, and the handler is the same. | Not tried. |
| Numbered events (`96a2f69c`, `ee7d82bc`) | | Exports of both releases import, whole and through the guide's `sed`, which `e82adefd` had too. Both releases' exports of one cluster give one hash. A second run changes nothing, also if it begins at a numbered event. An export with `--after` carries on, and one that lacks its first records is refused. |
| The lineage's copy (`c05b4eca`) | | A sole voter that `e82adefd` restored went to this build at format 5, back, and forward again. A lost file and a damaged copy were each mended. |
| A paused leader (`049dce5c`) | | Paused for over five seconds, a sole voter sold again within a second. After a restore with `--parent-dead` it sold nothing. |
| A cursor beyond the head (`3cadc3a2`) | | After a restore, a count from beyond the head is refused. One from the head is not, nor is a backward read of `/dcb`. |
| Stage times (`c95eaad7`) | No answer depends on them. An append that is not sampled costs up to two random numbers and some checks for null. | The runs above had them. Nothing was timed. |

`907e5359`, `adb5bb9d`, `cee094d4`, `b67bc2fd`, `228e1a10`, `360c6ddd` and `e334febd` were only read, and nothing was found. An idle cluster with a
consumer and pending follow-ups wrote no stream of empty batches once it had moved to format 6.

## What remains

- The copy in `OpenQuestion.bodyOf` has no charge of its own. It is at most half of a group that is charged three times over, and an eighth of a large one.
  Once sent, it counts towards the voter's unanswered bytes.
- An HTTP `receive` that fails after three seconds looks like one that found nothing, though it ends early. No message is lost, and the next call had the error.
  `docs/networks.md` says so, and `docs/consumers.md` does not.
- An export's rows name the exporting release's format, not the cluster's. So `e82adefd` refuses this build's export of a cluster at format 5 that has a
  consumer, and says why.
- An imported event with a stray `"number":1` is no longer refused as an unknown field.
- `kestrel verify` does not check the lineage's copy. The next start mends it.

## Changed tests

| Test | Verdict |
|---|---|
| Four cases of `UnfitLeaderTest`, one of `ConfirmerTest` | As strict. The questions have the sizes that they had, and limits and assertions are the same. One of the four was an expected failure before. |
| `EndedEpochTest`, `CommitPathTest` | As strict. The hook runs where the stalling append is judged. A trace showed, in all three cases, that the old epoch's round held both it and the late append, and that `InFlight.abandon` gave them up. Two mutations of the other branch, in `InFlight.add`, failed no case: the scene does not reach it. |
| `BenchHostsTest` | Stricter about the floor. `--no-floor` keeps the other case as it was, so that case does not cover the new floor. |
| `BenchCommandTest` | Stricter: two crowds must each sell all 20 hot seats, in 3 s instead of 4. That leaves less room on a busy machine. Both benchmarks' changed cases were only read. |
