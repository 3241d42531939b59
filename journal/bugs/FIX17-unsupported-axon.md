# FIX17. On a later Axon, a command's events would be stored and its commit then fail

**Found by** reading. Axon's tag `axon-5.0.2` confirms it: `AppendTransaction.commit`, `rollback` and `afterCommit` lose
their `ProcessingContext`.

**How it would show.** The engine stores a unit's events just before Axon's commit phase. Axon then calls a `commit()` that
the engine lacks, and reports an `AbstractMethodError` for a command that has taken effect.

**Fix.** The engine's constructor refuses any version but 5.0.1, as the jars of event sourcing and messaging state it. It
also refuses an interface with a method that the engine lacks, since a repacked jar may state no version. The second check
alone would not do: a later release hands events to the engine in another phase, through the same methods.

Supporting both signatures was not tried. No jar of 5.0.2 or later could be had to test it with.

**Test.** `SupportedAxonTest` puts a stated version, and then an interface with the new `commit()`, ahead of Axon's own.
No real later jar has been run.
