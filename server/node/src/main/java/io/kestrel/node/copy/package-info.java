/**
 * Catches up by copying immutable files. {@link io.kestrel.node.copy.FileCopier} moves the bytes from any {@link
 * io.kestrel.node.copy.FileSource} into a folder aside, and trusts none of them. Nothing is used until it has been held
 * against what another voter says.
 */
package io.kestrel.node.copy;
