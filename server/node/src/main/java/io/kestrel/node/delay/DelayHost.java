package io.kestrel.node.delay;

import io.kestrel.node.delay.previous.Outages;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link DelayClock} needs of its node.
 *
 * @param logMillis the timestamp that a batch would get now
 * @param outages null until this process has heard the other voters, and never again
 * @param outagesSoFar the same, though one may still be missing
 */
public record DelayHost(
        ElapsedWatch watch,
        LongSupplier logMillis,
        IntSupplier writableFormat,
        Supplier<@Nullable Outages> outages,
        Supplier<Outages> outagesSoFar) {}
