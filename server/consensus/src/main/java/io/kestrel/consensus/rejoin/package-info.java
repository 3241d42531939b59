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
 * <p>Those alone would stop the cluster on ordinary days. Four more keep it serving:
 *
 * <ol start="6">
 *   <li><b>Seal.</b> Before a promise leaves a confirmed process, it notes in the machine's memory what its disk holds. The
 *       next process is not discounted if the disk is no older, and keeps the seal up. It must still be on the roster. Any
 *       other process removes the seal before it promises anything. If the seal proves the disk old, what it
 *       knows goes to the disk first: its last vote, its last commit as a floor, and its last entry. Nobody may vouch for
 *       such a disk, and nobody stands with a log that lacks an entry which a majority may have held.
 *   <li><b>Expiry.</b> A barrier says which nodes started with no valid seal. That expires their earlier seals, on any
 *       machine, and supersedes their earlier processes, which may only have been frozen ({@link UnsealedStarts}).
 *   <li><b>Floor.</b> The extra replies of rule 3 are there to refuse bad candidates, not to be copies. So when a plain
 *       majority holds an entry, a laggard may instead promise, on disk, to vote as if it held that entry. It then votes
 *       for no shorter log, its own included.
 *   <li><b>Hearing.</b> A process that hears from any voter that its barrier has committed takes that as its floor, and is
 *       no longer discounted. It is then as safe as one that holds the barrier, though it serves nothing until it does.
 *       From then on it keeps a seal, which outweighs the mark of lost data. Where no seal can be kept, it keeps its standing
 *       while it restarts within its process, if its floor or its log covers what it had stored, and its vote is still on disk.
 * </ol>
 *
 * <p>All of those count replies, and a disk from when its node voted alone would ask for none:
 *
 * <ol start="10">
 *   <li><b>Alone.</b> A node whose log names it alone stands only once it is vouched for, or has listened for other nodes,
 *       and those on its command line have answered with no later log.
 *   <li><b>Left alone.</b> If a candidate's log ends with a change to one voter, or with its own addition to one, that one may
 *       have gone on alone. So its vote counts only if it is trusted.
 * </ol>
 *
 * <p>And a log may be from before any other change of voters, whose discount is then too small:
 *
 * <ol start="12">
 *   <li><b>Later voters.</b> A node that is not trusted first listens for other nodes. It backs no candidate whose log lacks a
 *       node on its command line, until that one has answered. Nor one whose log is behind a peer's that has further voters.
 *       Founders are not awaited. So once there have been four nodes, only one voter may be a founder that has returned, and
 *       before each change more of the others must hold the log than can have old disks.
 *       An id that was added keeps its address for good, so that no former machine can answer for it.
 * </ol>
 *
 * <p>{@link Rejoin} applies them for one process.
 */
package io.kestrel.consensus.rejoin;
