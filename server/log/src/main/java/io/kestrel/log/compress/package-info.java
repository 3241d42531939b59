/** A file of small compressed blocks, which can be read at any offset. */
package io.kestrel.log.compress;
