package io.kestrel.model;

import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/**
 * What a rule has counted or summed for one tag.
 *
 * @param newest the tag's newest event of the types that were asked for, or else of the rule's. Null if it has none.
 */
public record TagBalance(
        String tag, BigInteger balance, @Nullable Newest newest) {}
