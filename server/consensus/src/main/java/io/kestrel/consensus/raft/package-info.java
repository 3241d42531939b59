/**
 * Everything that knows SOFAJRaft. It runs on our log and our transport, never takes a snapshot, and starts no election
 * by itself. {@link Raft} is the way in.
 */
package io.kestrel.consensus.raft;
