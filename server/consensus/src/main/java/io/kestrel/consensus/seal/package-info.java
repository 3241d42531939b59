/** The proof, kept in the machine's memory, that a restarted process has the very disk that the last one had. */
package io.kestrel.consensus.seal;
