/** Reads of what has been flushed. */
package io.kestrel.index.files;
