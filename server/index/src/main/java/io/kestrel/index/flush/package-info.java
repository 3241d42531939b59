/** Background work: flushing memtables to sorted files, and compacting the tails of posting lists. */
package io.kestrel.index.flush;
