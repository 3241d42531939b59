/** Segment files: their records, offset indexes and digests, and the catalog that lists them. */
package io.kestrel.log.segment;
