# Erasing an event's data in place

It works on a running cluster, and no release offers it yet. `git am erasure.patch` puts its commits on `8279a56a`. They add
the design as `journal/erasure.md`, and an independent check as `journal/check-of-erasure.md`. Only the salt under each
batch's hash is in the product. The manual has been rewritten since, so the patch's changes to `docs/` must be carried over by hand.

That check could lose or change no byte that was not erased. It found a follower that never caught up, and seven ways in
which erased data came back, stayed or showed. Those are mended here. Before the command is offered:

1. Measure that erasing a thousand fans at the peak slows buyers by at most 1.2 times.
2. Put erasures into the fault run, with a vouch and an accepted loss.
3. Run the whole suite, and have the check's own fixes read. They touch Raft's receiver, the serial step and promotion.
4. Try the proof of an erasure on damaged segments of the archive.
