/**
 * Postings and idempotency keys, derived from the log. Start at {@link io.kestrel.index.EventIndex}.
 *
 * <p>A <em>term</em> is a tag or a type, and a <em>posting</em> says that the event at a position has it.
 *
 * <ul>
 *   <li>Writing: {@code MemtableList} fills a {@code Memtable}; the {@code Flusher} has the {@code MemtableWriter} turn it
 *       into sorted files.
 *   <li>Querying: {@code QueryEvaluation} turns a query into counts or {@code Cursor}s over each term's {@code TermHistory}.
 *   <li>{@code Layers} says why the two never miss or repeat an event; {@code PostingBlock} is the stored form.
 * </ul>
 */
package io.kestrel.index;
