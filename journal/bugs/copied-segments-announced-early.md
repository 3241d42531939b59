# Copied segments were announced before their checkpoint

**How it showed.** `CopiedSegmentsTest.anEmptyVoterThatHasCopiedSegmentsCountsForNothingUntilABarrierConfirmsIt` once found a head of 600, where
the copy had over 80,000 events. The test kills the voter as soon as it logs that the segments "reach position" so-and-so.

**Cause,** by reading. That line came when the files had been moved. The checkpoint that marks them as committed was written after the log had been
opened. A voter that is killed in between keeps the files, but applies them only once a leader says that they have committed. That is safe.
The line promised too much.

**Fix.** The line comes after the checkpoint. The test is unchanged.
