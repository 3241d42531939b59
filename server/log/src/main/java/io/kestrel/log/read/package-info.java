/** Reads of entries and events, from any thread. Every byte is verified before it is returned. */
package io.kestrel.log.read;
