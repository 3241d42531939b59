package io.kestrel.client;

/**
 * What a client has sent since it was built.
 *
 * @param appends appends and groups; a group counts once
 * @param reads reads and key look-ups, those of decisions included
 * @param resends further attempts at a request that was refused, lost or slow
 * @param conflicts appends and groups whose first member was answered with a Conflict
 * @param leaderChanges how often it has learnt of a new leader, the first included
 */
public record ClientStats(long appends, long reads, long resends, long conflicts, long leaderChanges) {}
