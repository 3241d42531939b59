/** Calls between nodes, on their third port. Nothing here knows of Raft, so read replicas use it alone. */
package io.kestrel.consensus.peer;
