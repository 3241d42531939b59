# The recipe for erasing a log had every ticket issued again

**Found by** an independent check of the clients and their guides.

**How it showed.** After an export without the consumers' rows, an import, and `consumer create`, three sales had six tickets.

**Cause.** The guide said only to create the consumers again, and a new one starts at position 0.

**Fix.** The guide has the operator drain each consumer first, and create it with `--after`. No command can know that a new
consumer of an imported log had a predecessor whose rows were left out.

**Test.** The check's script, which follows the guide, failed before the change and passes. `ErasingTest` follows it too, and gives `--after`
only if the guide says so. With the earlier text it found 7 tickets for 4 sales.
