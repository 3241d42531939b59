# A crash with an open transaction on a spatial index leaves an H2 file that never opens

Open. It is H2's own bug, and shows with no view.

## How it showed

A tester of the views killed a process whose open transaction had changed a spatial index. H2 2.4.240 could not open the
file again, with or without a view. Copies taken after a `CHECKPOINT` then failed five times of five on each of 2.2.224,
2.3.232 and 2.4.240. With an ordinary index, or once the transaction had committed, every copy opened.

## Cause

To read its undo log, H2 opens the index's map. `TransactionStore.TxMapBuilder.create` then casts a `ValueDataType` to a
`SpatialDataType`, which fails.

## Fix

None here, and none was tried: it fails while H2 opens the file, before a view has a connection. Refusing to start would
not protect the file from the application's own transactions. The guide says to keep spatial indexes out of the file.

## Test

`H2RecoveryTest.aFileOpensAfterACrashWithAnOpenTransactionOnASpatialIndex` is expected to fail.
