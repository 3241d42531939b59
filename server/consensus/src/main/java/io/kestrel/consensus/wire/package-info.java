/** The plain binary encoding of this module's small messages and files. */
package io.kestrel.consensus.wire;
