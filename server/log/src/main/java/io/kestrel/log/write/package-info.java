/** Appending, syncing and truncating, and what is done when the disk is full. */
package io.kestrel.log.write;
