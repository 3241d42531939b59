/** The small files that consensus keeps in a node's data folder: identity, vote and checkpoints. */
package io.kestrel.consensus.folder;
