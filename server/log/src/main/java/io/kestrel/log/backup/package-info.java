/** A copy of the committed batches in a folder of plain files, which can be added to, checked and read back. */
package io.kestrel.log.backup;
