package io.kestrel.lab.bench.interfaces;

import org.jspecify.annotations.Nullable;

/**
 * What became of one call. It has either a value or an error.
 *
 * @param endNanos since its batch began
 */
record Answer(
        long endNanos, @Nullable String value, @Nullable String error) {}
