/**
 * The part of the log that a small replica does not keep. The {@link LogKeeper} decides what goes, and {@link
 * OldLogSources} fetches it again, from the archive or from another node's {@link OldLogService}.
 *
 * <p>No source is believed. Entries are used only if their hashes lead from one of this log's waypoints to the next.
 */
package io.kestrel.node.oldlog;
