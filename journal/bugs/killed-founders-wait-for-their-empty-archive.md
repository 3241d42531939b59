# Founders that are killed wait for their own empty archive folder

**Open.** Found by an independent check of interrupted commands. All three voters were killed just after the first took up the history. After a restart `init` says that the cluster is founded, and no
voter gets ready until `mkdir FOLDER/.kestrel`, which the status names. Nothing is lost.

**Cause,** by reading. The founders have no seal yet, and nothing has claimed the folder, so they cannot tell it from a share that is not mounted.

**Not tried:** claiming the folder with the pledge. It changes the guard that keeps old disks from serving.

**Test.** `lab/known-bugs/archive-killed-founders-wait-for-their-empty-folder.py` is expected to fail.
