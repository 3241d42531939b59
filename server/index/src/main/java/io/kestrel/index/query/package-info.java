/** Answers queries by joining the memtables with the files. */
package io.kestrel.index.query;
