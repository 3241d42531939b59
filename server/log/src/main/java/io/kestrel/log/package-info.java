/** Segment files, the hash chain, recovery and scrubbing. */
package io.kestrel.log;
