/**
 * The way of an append. {@link io.kestrel.node.commit.Appends} accepts it, and a follower's {@code Forwarder} passes it to
 * the leader. There a large one waits in the {@code LargeAppendLimiter}, the {@code Resolver} asks the index, the {@code CommitLoop} sequences and proposes it, and {@code
 * Answers} replies once its batch has been applied. A loser on a hot tag waits for its turn in the {@code TurnKeeper}.
 */
package io.kestrel.node.commit;
