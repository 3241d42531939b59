# An independent check of ids in address lists, certificates' roles, scoped keys and the upgrade

## What broke

- **One name with several hosts led to a stranger** while its other hosts were paused. The real `e82adefd` refused the same case.
  [The refusal is back](address-lists.md), in the three clients and the commands.
- **A test failed now and then,** since [a change of a rule counted as sent too early](bugs/rule-change-in-doubt-though-never-sent.md).
- **`VouchDuringUpgradeTest` was deleted for a wrong reason.** A vouch is refused beside a *running* voter of `e82adefd`, but that test's
  voter is stopped, and joins later. That can still happen, so the test is back.

## What held, on real processes

| Tried | Seen |
|---|---|
| Three voters and a replica of `e82adefd`, with TLS, its certificates and its scoped tokens. On to this build held at format 5, back, and on again, with two kills. | Every step was ready. The format stayed at 5, and the status named each voter with no role. |
| Then each voter's certificate gained its role while it ran, the leader's last | Format 6, with no election. A wiped voter and a wiped replica with no role were filled again. |
| Throughout, one Java client of each release: holds, payments, a consumer that nacks, rivals for seats, appends in order, a subscription | 2,484 holds, each mailed once and paid or released once, none early. No seat twice, and no Refused or Unknown. This was a light load, of about 100 events a second. |
| `e82adefd`'s commands at format 6 | `status`, `consumer list` and `read --export` work, and this build imports that export. `backup` refuses. |
| Restores, an import and a promotion with certificates of no role | `init` refuses with the remedy, and passes after a renewal with no restart. |
| Folders, backups and archives of `2f8ca06c`, `d09e3105` and `e82adefd`, and the last one's export | The same events. A resend, a closed key and a rule held. The pending holds of the last two folders were released, not early. |
| `e82adefd` leading at format 4, not held, since a dead voter is older | An upgraded voter refuses appends and says why. Once the leader is upgraded the format is 5, and 6 when the third returns. |
| An empty replica with aliases, a stale address, a voter down and a wrong id | It follows if all aliases answer, or the voter that is down has its own address. Otherwise it waits, and for a list with no id prints the one to give. |

## The black box

With seed 147303 on four cores, U1x3, E5x3 and O6x3 passed. **M1x1 failed, and is not mended:** from just after its first accepted loss,
subscriptions got 422, and at the end no node gave its log. The black box sends positions and names no history, and beyond a fork such a
number is now taken for a cursor. That is the likely cause, and no run has confirmed it. Every schedule with a fork should meet it. U2 and
O3x1 were not run.

## What remains

- A name whose other hosts refuse the connection leads to whichever cluster answers.
- A node on an empty disk trusts a certificate with no role until it learns the format. It cannot know better: a wiped voter of a cluster at
  format 5 needs just that. The guide now says so.
- At format 4, a replica under an upgraded voter says that it is ready, though its appends are refused (`FormatGate`'s exception).
- `e82adefd`'s export of format 6 marks its rows as of format 5, so that release would not refuse to import a consumer's measured delay.
  This was found by reading. The guide says to export with this release.
- A key in a node's form is as safe as the id of its first event, like any UUID. This was read, not run.

**Not tried:** the Python and TypeScript clients of `e82adefd`, a voter of three that is sent an entry too large for its heap, a replica that
keeps only the end of its log during a roll, and an index of `d09e3105` with very many rules.

## The changed tests

| Tests | Verdict |
|---|---|
| `UnheardTest` and its two twins; the reversed tests of lists with no id | Right for lists, where the new refusal is stricter. None had covered a name, which now has a test in each language. |
| `ScopeLeaksTest`, `SecureReplicaTest` | Stricter: expected failures became real tests. |
| `CompressionTest`, `RollingUpgradeTest`, and the deleted tests of convoys and of resends below format 5 | They needed a node that serves below format 5. "Too old, nothing was changed" is still in `RollingUpgradeTest`. The last two were judged by their names. |
| The expected failures of `EntryDigestsTest` and `CutSuffixesTest` | One cannot be passed by any store, and the other needs a leader of `d09e3105`. |
| `VouchDuringUpgradeTest` | Wrongly deleted; see above. |
