/** Reads of what has been flushed, with the Bloom filter and the cache that spare most of them. */
package io.kestrel.index.files;
