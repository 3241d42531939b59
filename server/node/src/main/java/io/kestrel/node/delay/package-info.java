/**
 * The clock that the delays of follow-ups and of consumers' retries run on. It counts only time that a monotonic clock has measured,
 * and the log keeps its readings. Start reading at {@link io.kestrel.node.delay.DelayClock}.
 */
package io.kestrel.node.delay;
