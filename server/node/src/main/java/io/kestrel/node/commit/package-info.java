/**
 * The way of an append. {@link io.kestrel.node.commit.Appends} accepts it on any node.
 *
 * <p>On a follower the {@code Front} asks the index, and the {@code Uplink} sends it to the leader in a bundle. There the {@code
 * Intake} takes it in, and the {@code FrontChecks} compare those findings with the leader's own.
 *
 * <p>On the leader a large one waits in the {@code LargeAppendLimiter}, the {@code Resolver} asks the index and, unless a front has agreed,
 * has another voter's {@code ConfirmationService} confirm the findings. Then
 * the {@code CommitLoop} sequences it, the {@code Proposer} compresses its batch, and {@code Answers} replies once that has been
 * applied. A loser on a hot tag waits for its turn in the {@code TurnKeeper}.
 */
package io.kestrel.node.commit;
