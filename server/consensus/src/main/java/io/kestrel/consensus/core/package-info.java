/**
 * Kestrel's own part of consensus, as state machines with no threads, clock or I/O: elections, heartbeats, ReadIndex, fitness
 * to lead and changes of membership. Start at {@link VoterCore}. Counting votes and copying the log are Raft's, behind {@link
 * Replication}. A node runs this code over JRaft and sockets, and the simulation runs the same code over stand-ins.
 *
 * <h2>Why a sale survives a failover</h2>
 *
 * <ol>
 *   <li>A sale is acknowledged when its entry is committed: a quorum has synced it, and it or a later entry is of the
 *       leader's own term.
 *   <li>The next leader needs a quorum of votes. The two quorums share a voter, which refuses every candidate whose log is
 *       behind its own. So the next leader has the sale. So far this is plain Raft.
 *   <li>That shared voter must remember. A restarted one may be on an old disk, so {@link io.kestrel.consensus.rejoin} holds
 *       back votes and acknowledgements until there are enough even without those that could have forgotten.
 *   <li>A new leader does not know how much of its log is committed until an entry of its own is. Only then does it judge
 *       appends, which therefore see the sale, or answer a fresh read ({@link Leader}).
 *   <li>A leader may have been replaced without knowing it. It can commit nothing, by 1 and 2. It answers no fresh read
 *       either: each waits for a round of heartbeats that began after it did ({@link ReadIndexBatcher}), and that a quorum
 *       answered without knowing of a later term ({@link LeadershipProof}). No clock is involved.
 *   <li>A follower learns of a commit as an index <i>and</i> a term, and believes it only if its own log has that entry. A
 *       stale tail is never applied.
 *   <li>Voters change by joint consensus, one change at a time, so any two quorums that could decide at once still overlap.
 * </ol>
 *
 * <h2>What else bears on safety</h2>
 *
 * <ul>
 *   <li>{@link MembershipChange} keeps to {@link io.kestrel.consensus.rejoin.ClusterSize}. Otherwise old disks could be a quorum of
 *       earlier voters, and 3 would fail.
 *   <li>{@link PreVote} is not needed while no more disks are old than is tolerated. Beyond that it is the only guard: it alone keeps
 *       a node from standing when another voter's floor or seal shows that its log lacks a commit. A mistake there can lose a sale.
 * </ul>
 *
 * <h2>What costs only time</h2>
 *
 * <p>The rest decides only <i>when</i> there is an election and <i>who</i> stands, so a mistake in it can cause an outage but not a
 * wrong answer:
 *
 * <ul>
 *   <li>{@link ElectionTimer} and {@link LeaderSearch}: when to look for another leader.
 *   <li>{@link Fitness}, {@link StepDownPolicy} and {@link HandOver}: when to let another lead.
 * </ul>
 */
package io.kestrel.consensus.core;
