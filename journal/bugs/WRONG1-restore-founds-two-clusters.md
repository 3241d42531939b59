# WRONG1. The restore runbook founded two clusters, and sold before the rules were back

Found by an independent check of the runbooks: `runbook-restore-after-a-change-of-voters-founds-two-clusters` and
`runbook-restore-sells-before-the-rules-are-back`.

## How it showed

An added voter has no `--voters`. Restored and started "as usual", it founded a cluster of one. The others founded a second,
with the same id, and both sold one seat. And the runbook restarted the clients before it set the rules again.

## Cause

No `--voters` means "this node alone", and `Bootstrap.found` could not tell that default from a choice. A restore had no way
to take rules, though a cluster serves, and fires follow-ups, from the moment of `init`.

## Fix

`init` refuses a restored, promoted or imported folder whose voters are only the default. `restore --rules FILE` adds batches
of rule changes after the fork point, the same bytes on every voter, so `init` also refuses voters with different files. The
runbook stops the applications first and starts them last, and names `--voters`, `--parent-dead` and the read replicas. A
restore says when it has made a rehearsal (`runbook-archives-restore-stops-every-reader`).

Not taken: a cluster that stays closed after `init` until a further command. Every existing restore procedure would stall on
it. Nor can a restore demand `--rules`, since it cannot know that any changed.

## Test

`OperatorsGuidesTest.fromTheCertificatesToARestore` types the runbook after a change of voters, with a rule that is newer
than the backup.

## Cost, and what is left

A sole voter must name itself to be founded on such a folder. `promote` got its `--rules` [later](WRONG1-promotion-sells-before-the-rules.md).
