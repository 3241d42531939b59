/**
 * The path of an append. {@link io.kestrel.node.commit.Appends} accepts it on any node, and {@code AppendState} says where it is.
 *
 * <p>It waits in a {@code FrontQueue} until the node's {@code Front} resolves it with its bundle, perhaps beside one of the {@code
 * Witnesses}. On a follower the {@code Uplink} sends that bundle to the leader's {@code Intake}, and on the leader it goes to {@code
 * OwnBundles}.
 *
 * <p>There it passes the {@code Gates}, and the {@code SecondIndex} lets it through if two indexes agree. If it cannot tell, the
 * {@code Resolver} counts the append alone and has the voters polled. Then the {@code CommitLoop} judges it, the {@code Proposer} seals
 * its batch, and {@code Answers} replies once that has been applied.
 *
 * <p>Indexes <i>agree</i>, and a majority <i>confirms</i> its leader. A <i>turn</i> is a loser's on a hot tag, in the {@code TurnKeeper}.
 */
package io.kestrel.node.commit;
