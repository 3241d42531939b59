/** What this node knows to be committed: the applied log, and the index that follows it. */
package io.kestrel.node.state;
