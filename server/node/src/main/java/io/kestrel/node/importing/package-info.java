/**
 * Writes a history that exists elsewhere into a data folder, as a log and its index, before a cluster is founded on it. Start
 * at {@link io.kestrel.node.importing.Importer}. The format of the source is the caller's business.
 */
package io.kestrel.node.importing;
