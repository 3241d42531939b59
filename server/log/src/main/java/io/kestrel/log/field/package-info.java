/** The bytes of entries, batches and events, and the hash chain that links them. No I/O. */
package io.kestrel.log.field;
