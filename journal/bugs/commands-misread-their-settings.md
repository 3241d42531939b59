# Four ways in which a command misread its settings or its folder

Found by independent checks of upgrades, imports and `up`, on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A switch that was both a flag and a setting was off | picocli sets a flag to the opposite of its default, and the setting was that default | Each has the fallback value true | `NodeOptionsTest`, for every switch |
| `KESTREL_ARCHIVE=archive kestrel up` archived nothing | The nodes ran in the folder of their logs | They run where `up` does, which also mends paths within a file of settings. Crash reports still go to the logs. | `UpAndDownTest` |
| `import --check` rebuilt a sound index that had a rule | It took batches away from the index's digest, which works only for recent changes of rule | It computes the digest from the log, as `verify` does | `ImportedRecordsTest` |
| `up` never resumed a folder of `2f8ca06c` that was killed just after a removal | It named the voters of the checkpoint, and the nodes went by their logs | It reads the logs beyond the checkpoint, unless they have the newest format | `UpAfterAnUpgradeTest` |
