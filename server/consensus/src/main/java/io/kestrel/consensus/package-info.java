/** Raft, the peer transport and the rejoin rules. */
package io.kestrel.consensus;
