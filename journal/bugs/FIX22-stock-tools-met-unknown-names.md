# Stock tools met unknown names

**Found by** an independent check of the documents, with `grpc-reflection-misses-stock-tools` and `release-launcher-lacks-jdk`.

**How it showed.** Python's reflection client got UNIMPLEMENTED, and so did `umadb` 0.1.27. `kestrel jdk` failed in a release.

**Cause.** They call `grpc.reflection.v1alpha` and `umadb.UmaDBService`, which have the messages of today's services. The launcher looked
for its own commands only in a checkout.

**Fix.** `EarlierNames` renames a call before anything else sees it, so tokens, limits and the audit log have no second path. UmaDB's
other names, such as `dcbdb.EventStoreService`, are older than its first release. The launcher has one list of its commands.

**What remains.** Those old clients subscribe by a flag on `Read`, which is refused with the remedy.

**Test.** `EarlierNamesTest` and `LauncherTest.aDistributionRunsWithoutMavenOrSources`. By hand, Python's reflection client listed the
services, and `umadb` 0.1.27 read, appended and met a conflict.
