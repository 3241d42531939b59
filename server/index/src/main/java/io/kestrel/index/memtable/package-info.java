/** The newest postings and keys, in memory until they are flushed. */
package io.kestrel.index.memtable;
