# Folders and names

At `4f49d9d` a reader who knew Raft and RocksDB could not search the code for "pre-vote", "ReadIndex" or "memtable". Fourteen modules
lay side by side, `index` had 60 classes in one package and `log` 51, and cycles joined the packages of `node`, and those of `cli`.
A node did not start without the benchmarks' jar, so a release carried the fault harness and a PostgreSQL driver.
[The table](README.md#old-and-new-names) has the new names. No format on disk or on the wire changed with them.

## Choices

- **A module's root package is its top layer,** where reading starts, and shared types lie below it (`node.api`, `index.api`, `cli.common`).
  With the shared types in the root instead, fewer imports would have changed, but `SegmentLog` and `EventIndex` would be hidden in a corner.
- **The split cost visibility.** Whatever is now used across packages had to become public. The compiler's own references decided
  what, so nothing else did. Other modules can now reach more of `log` and `index` than they should, and no test forbids it.
- **The lab's commands plug in** through a `ServiceLoader`, so there is one main class and one launcher. A second main class would have
  needed the launcher, the nodes that the lab starts, and the tests to know which to call.
- **A release drops links to the journal** and the sources, and names the file instead. Shipping the journal would have brought the code of every spike with it.
- **Names that scripts can see stayed:** `rebuiltSidecars` and `waitingFor` in the status, the file `log/seals`, and every metric.
- **The quick loop leaves out a tag,** `slow`, and not whole modules, so that the tests of the layering and the documents stay in it.

## A wrong guess

`index.rocks` was meant to be the only package that knows RocksDB. A test of that failed at once: `RocksDBException` is part of
`IndexStore`'s interface, and the flusher catches it. The rule stays at the level of the module.
