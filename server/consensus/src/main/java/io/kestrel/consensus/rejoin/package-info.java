/**
 * The rules that make an old or empty disk safe, with no I/O, threads or clock. {@code WHO-MAY-VOTE.md} states them, and says why
 * they are enough. Comments here cite them by number:
 *
 * <ol>
 *   <li>Boot: {@link Incarnation}
 *   <li>Roster: {@link Campaign}
 *   <li>Quorum: {@link Quorum}
 *   <li>One grant a term: {@link VoteGrants}
 *   <li>Confirm: {@link Barrier}
 *   <li>Seal: {@link SealEvidence}, and the package {@code seal}
 *   <li>Expiry: {@link UnsealedStarts}
 *   <li>Floor: {@link Campaign.FloorRequest}
 *   <li>Hearing: {@link Standing#CATCHING_UP}
 *   <li>Size: {@link ClusterSize}
 *   <li>Adoption: {@link Candidacy}
 * </ol>
 *
 * <p>{@link Rejoin} applies them for one process.
 */
package io.kestrel.consensus.rejoin;
