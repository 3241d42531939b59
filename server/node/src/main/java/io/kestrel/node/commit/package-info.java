/**
 * The way of an append. {@link io.kestrel.node.commit.Appends} accepts it on any node.
 *
 * <p>On a follower the {@code Front} asks the index, and the {@code Uplink} sends it to the leader in a bundle. There the {@code
 * Intake} takes those findings over, if they are of this epoch's log and the {@code SpotChecks} trust that front.
 *
 * <p>On the leader a large one waits in the {@code LargeAppendLimiter}, the {@code Resolver} asks the index whatever no front has,
 * the {@code CommitLoop} sequences it, the {@code Proposer} compresses its batch, and {@code Answers} replies once that has been
 * applied. A loser on a hot tag waits for its turn in the {@code TurnKeeper}.
 */
package io.kestrel.node.commit;
