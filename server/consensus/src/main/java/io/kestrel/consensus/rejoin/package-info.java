/**
 * The rules that make an old or empty disk safe, with no I/O, threads or clock.
 *
 * <p>Raft assumes that a node never forgets a vote or an acknowledgement. A disk restored from a copy has forgotten some,
 * and looks like any other. So every start is suspect:
 *
 * <ol>
 *   <li><b>Boot.</b> A process draws a random boot id and is unconfirmed. Each reply carries its {@link Incarnation}, as
 *       they were before Raft saw the request.
 *   <li><b>Roster.</b> A candidate freezes the boot ids that it knows. For that whole term, other unconfirmed processes
 *       count for nothing ({@link Campaign}).
 *   <li><b>Quorum.</b> Unconfirmed replies are discounted by as many as could be wrong ({@link Quorum}).
 *   <li><b>One grant a term,</b> even to the same candidate ({@link VoteGrants}).
 *   <li><b>Confirm.</b> A process is confirmed once it has applied, and holds on disk, an entry that names its boot id.
 * </ol>
 *
 * <p>{@link Rejoin} applies them for one process.
 */
package io.kestrel.consensus.rejoin;
