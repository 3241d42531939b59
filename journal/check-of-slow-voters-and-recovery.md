# An independent check of slow voters, scan budgets, restores and disputed indexes

All runs were on four cores of a machine with a load average of 150 to 200, so their times are no figures.

## What broke, and is mended

- [`/readyz` failed for good on a voter that was always distant or slow, and could fail on all three](bugs/slow-voter-fails-its-health-check-for-good.md).
- [Scans lost their place in line, and those with short timeouts failed in a flood](bugs/scans-lose-their-place-in-line.md).
- [An interrupted restore was refused after a node had been started on it](bugs/interrupted-restore-is-refused.md).

## What held

| Tried, on real processes | Result |
|---|---|
| Three and five voters, with Python and TypeScript clients. A follower, then the leader, stopped for 120 ms of every 150 | Both clients left the follower in about four seconds. The lead moved in three to five. No other voter was named. |
| The new leader of three killed half a second after the handover | The slow voter led again, and passed `/readyz`. No call took over half a second. |
| The new leader of five made slow too | A second handover within about four seconds. Both were named, and the other three passed `/readyz`. |
| Two voters upgraded from `e82adefd`, beside one that was not | Nobody is named, as documented, and the lead stays. 5,886 sales, each in the log once. |
| 22 restores of 150,003 events with `--rules`, 20 of them killed up to three times at random: `--data` and `--dir`, from a backup and from an archive with index checkpoints | Each ended with the head, the rules' batch and the index position of an uninterrupted one, and passed `verify`. |
| `torture` with a wrong index and sick nodes, two minutes | No promise broken. Six disputed indexes were replaced by a copy. Only the three voters that were made sick were named. |

## Only read

- A slow leader prefers a warm successor, and takes a cold one if there is no other. It does not hand over while the voters change. `--leader-zone` passes over a slow voter.
- Two scans of a token never wait. An export, a backup or a rebuild that shares its token with more scans can be held to a sixteenth of the cores, but only while appends are slow. All callers without a token share one budget.
- A restore never deletes an event. `restore --dir` does extend a finished folder that is a beginning of the same log, and replaces the rules that the earlier run added.
- A restore that goes on keeps what it wrote before. Once events can be erased, it must not keep bytes that the archive has lost since.

Not tried: a restore from a bucket or of an earlier format, over 512 segments, a real Kubernetes update, and a slow leader during a spare's swap.

## Changed tests

| Test | Verdict |
|---|---|
| `FitnessScenariosTest`: a link of 105 ms now hands over, and sooner | As promise 15 asks. One of 12 ms still must not. |
| `TlsTest` asks again after "own thread was busy" | As strict: the answer must still be Refused. |
| `ReadsByTimeTest` | Stricter. |
| `VanishedFolderTest`'s new case | It may miss the race, but cannot fail by chance. |
| The cuts to `TagOrderTest`, and `ConfirmDuringUpgradeTest` | They tested fallbacks for nodes before entry format 5, which went with them. The second was an expected failure. |
