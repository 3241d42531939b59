# A restore lost the cluster's id, and no check said so

Found by independent checks of the runbooks and of backups: `runbook-archive-check-passes-a-damaged-list-of-histories` and
`restore-of-an-unfinished-backup-changes-the-clusters-id`.

The id comes from the ancestors under `histories/`. `backup --check` never read them, and a restore went on without damaged
ones, with exit code 0. A backup stored them last, so one that broke off had none.

The check reads them, and a voter or the next backup overwrites a damaged list. Advice to delete it would be wrong, since its
name is all that says which history has carried the archive on. A restore without them finishes, says so, and exits with 1. A
backup stores them first. `ArchivedLineageTest` has both cases. It costs one more read an hour.

Still open: a copy that lacks the whole of `histories/` looks like an archive of a first history.
