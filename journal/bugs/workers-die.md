# Workers' processes died (CRASH9)

**Found by** independent checks of the clients.

**Causes.** Python's `ThreadPoolExecutor` takes no work once the main thread has returned. TypeScript called `String` on whatever a handler
threw, and `onError`, with nothing to catch their own failures. Java lost a thread to an exception whose `getMessage` throws. Python sent no
nack for `SystemExit`, a failing `__repr__` or half a surrogate pair.

**Fix.** Python starts its own threads up front. Each client describes a failure in one function that cannot throw, and `onError` is guarded.

**Test.** `WorkersTest`, with `check_workers.py` and `check-workers.ts`. **Cost.** A Python worker starts all of its threads at once, and one more.

**Seen to fail.** Python's three odd failures each fail without their guard, and TypeScript's and Java's without theirs.
Python's own threads were not tried so.
