/**
 * Which history a voter belongs to, and how it leaves one.
 *
 * <p>An operator's vouch may give up entries that were acknowledged, so their positions may be used again. Those
 * positions must never pass for the old ones, and a voter that still holds the old entries must never serve or spread
 * them. So after every vouch the cluster goes on under a new history id, and nodes of different histories exchange no
 * entries or votes. No operator's word ever makes a vote count for more within a history.
 *
 * <ol>
 *   <li><b>Begin.</b> Once the voters that are trusted or vouched for are a majority, the command picks the most complete
 *       running log, whose last entry is the new history's <i>base</i> ({@link VouchSurvey}). That majority pledges itself
 *       to the one id ({@link Vouching}).
 *   <li><b>Follow.</b> A voter whose log is not ahead of the base, and whose batches are all in its chain, enters the new history.
 *       None stands for election until it holds the base, so nothing that any of them has applied is lost ({@link HistoryView}).
 *   <li><b>Fence.</b> A voter whose log is ahead of the base, or has forked from it, stops and keeps its folder, which may be the only copy.
 * </ol>
 *
 * A voter changes history only while it is shut down, so no call, entry or vote is in flight across the change.
 */
package io.kestrel.consensus.history;
