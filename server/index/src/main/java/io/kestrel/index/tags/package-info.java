/**
 * The directory of tag summaries. It is derived from the postings, and answers "how many of each type, and where is the
 * last?" in their place. Event types have entries too, as they have posting lists.
 *
 * <p>It is a chain of {@link io.kestrel.index.tags.Run}s. Each is an immutable file, sorted by name, that summarizes the events
 * between two checkpoints of the index, and a tag's summary is the sum of its entries in all of them. A run can join the chain
 * only where the chain ends, so no stretch of the log is counted twice or left out.
 */
package io.kestrel.index.tags;
