/** The Raft log, which is also the event store. {@link io.kestrel.log.SegmentLog} puts its parts together. */
package io.kestrel.log;
