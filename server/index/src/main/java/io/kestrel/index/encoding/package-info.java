/** How names, type codes, postings and checkpoints are written as bytes. */
package io.kestrel.index.encoding;
