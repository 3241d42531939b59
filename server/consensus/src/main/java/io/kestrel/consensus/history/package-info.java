/**
 * Which history a voter belongs to, and how it leaves one.
 *
 * <p>Accepting a loss gives up entries that may have been acknowledged, so their positions will be used again. Those
 * positions must never pass for the old ones, and a voter that still holds the old entries must never serve or spread
 * them. So the cluster goes on under a new history id, and nodes of different histories exchange no entries or votes.
 *
 * <ol>
 *   <li><b>Begin.</b> Once the voters that are trusted or accept a loss are a majority, the one with the most complete
 *       log draws the new id. Its last entry is the new history's <i>base</i>.
 *   <li><b>Follow.</b> A voter whose log is not ahead of the base, and whose batches are all in its chain, enters the new history.
 *       None stands for election until it holds the base, so nothing that any of them has applied is lost.
 *   <li><b>Fence.</b> A voter whose log is ahead of the base, or has forked from it, stops and keeps its folder, which may be the only copy.
 * </ol>
 *
 * A voter changes history only while it is shut down, so no call, entry or vote is in flight across the change.
 */
package io.kestrel.consensus.history;
