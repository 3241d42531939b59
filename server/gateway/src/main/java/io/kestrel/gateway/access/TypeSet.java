package io.kestrel.gateway.access;

import static io.kestrel.node.api.TypePatterns.STAR;

import io.kestrel.model.Query;
import io.kestrel.node.api.TypePatterns;
import io.kestrel.protocol.direct.TagRead;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Event types, given as names, and as prefixes that end in a star. Like types, they are compared byte for byte. */
public final class TypeSet implements TagRead.NameTest {
    public static final TypeSet ALL = of(List.of(STAR));
    public static final TypeSet NONE = of(List.of());

    private final TypePatterns given;
    /** Each pattern in UTF-8, without its star. */
    private final byte[][] stems;

    private final boolean[] isPrefix;

    private TypeSet(List<String> patterns) {
        this.given = new TypePatterns(patterns);
        stems = new byte[patterns.size()][];
        isPrefix = new boolean[patterns.size()];
        for (int i = 0; i < stems.length; i++) {
            stems[i] = stem(patterns.get(i)).getBytes(StandardCharsets.UTF_8);
            isPrefix[i] = patterns.get(i).endsWith(STAR);
        }
    }

    /** @throws IllegalArgumentException which says what is wrong with a pattern */
    public static TypeSet of(List<String> patterns) {
        for (String pattern : patterns) {
            if (pattern.isEmpty()) throw new IllegalArgumentException("a type is empty; remove the spare comma");
            if (stem(pattern).contains(STAR))
                throw new IllegalArgumentException("a star may only end a type, as in Mail*");
        }
        return new TypeSet(
                patterns.contains(STAR)
                        ? List.of(STAR)
                        : patterns.stream().distinct().sorted().toList());
    }

    public List<String> patterns() {
        return given.patterns();
    }

    TypePatterns given() {
        return given;
    }

    public boolean isAll() {
        return stems.length == 1 && stems[0].length == 0;
    }

    public boolean contains(String type) {
        return given.contains(type);
    }

    @Override
    public boolean contains(byte[] bytes, int offset, int length) {
        for (int i = 0; i < stems.length; i++) {
            int compared = isPrefix[i] ? Math.min(length, stems[i].length) : length;
            if (Arrays.equals(stems[i], 0, stems[i].length, bytes, offset, offset + compared)) return true;
        }
        return false;
    }

    /** Whether the query can match no other type, whatever the log holds. */
    public boolean confines(Query query) {
        return given.confines(query);
    }

    TypeSet intersection(TypeSet other) {
        return of(Stream.concat(
                        patterns().stream().filter(other::contains),
                        other.patterns().stream().filter(this::contains))
                .toList());
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof TypeSet set && given.equals(set.given);
    }

    @Override
    public int hashCode() {
        return given.hashCode();
    }

    @Override
    public String toString() {
        return String.join(",", patterns());
    }

    private static String stem(String pattern) {
        return pattern.endsWith(STAR) ? pattern.substring(0, pattern.length() - 1) : pattern;
    }
}
