/**
 * Polls the other voters' indexes about the leader's findings, so that no verdict rests on one. It serves follow-ups, and the appends
 * that no bundle could carry. Start at {@code CrossCheck}. The other voters answer in {@code commit.PollService}.
 */
package io.kestrel.node.poll;
