package io.kestrel.node.delay;

import io.kestrel.node.delay.previous.OutageWatch;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * What a {@link DelayClock} needs of its node.
 *
 * @param logMillis the timestamp that a batch would get now
 */
public record DelayHost(ElapsedWatch watch, LongSupplier logMillis, IntSupplier writableFormat, OutageWatch outages) {}
