/** Reads a backup from before there were archives: the committed batches, in a folder of plain files. */
package io.kestrel.log.backup;
