# Founders that are killed wait for their own empty archive folder

Found by an independent check of interrupted commands. All three voters were killed just after the first took up the history. After a restart `init` says that the cluster is founded, and no
voter gets ready until `mkdir FOLDER/.kestrel`, which the status names. Nothing is lost.

**Cause,** by reading. The founders have no seal yet, and nothing has claimed the folder, so they cannot tell it from a share that is not mounted.

**Fix.** A founder claims the folder before it pledges, and waits two seconds at most for a share that hangs. The claim came only a moment
later before, so the guard against old disks is as it was. A node that merely starts on an empty disk claims nothing, since its share may not be mounted.

**Test.** `FirstUploadTest.aFounderClaimsItsFolderBeforeTheHistoryBegins` was seen to fail.
