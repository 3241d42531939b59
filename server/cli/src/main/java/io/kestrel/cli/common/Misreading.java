package io.kestrel.cli.common;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A spelling that means one thing to a shell or another program, and would be taken literally here. It is refused and not
 * interpreted, since a node may have its data under the literal name.
 */
public record Misreading(Pattern sign, String problem) {
    private static final List<Misreading> OF_PATHS = List.of(
            of("\\A\\z", "is empty. Give it a value, or leave it out"),
            of("\\r", "holds a carriage return. Save the file that it comes from with Unix line endings"),
            of("[\\p{Cc}\\p{Cf}\\p{Z}&&[^ ]]", "holds an invisible character. Type it again"),
            of("\\A | \\z", "begins or ends with a space. Remove that"),
            of("\\A~", "begins with ~, which only a shell expands. Write the full path, or begin it with ./"));

    private static final List<Misreading> OF_SETTINGS = Stream.concat(
                    OF_PATHS.stream(),
                    Stream.of(
                            of(
                                    "(\\A|\\s)(#|;|//)",
                                    "seems to end in a comment. Put that on a line of its own, after #"),
                            of(
                                    "\\A[\"'`\\p{Pi}\\p{Pf}]|[\"'`\\p{Pi}\\p{Pf}]\\z",
                                    "has quotes, which would be part of the value. Remove them"),
                            of("[,;]\\z", "ends in a separator. Remove that"),
                            of("\\$[\\w{(]", "names a variable, which only a shell expands. Write its value"),
                            of(
                                    "\\A=|\\s=\\s|[^,\\s]\\s+[\\w-]+=",
                                    "holds a second '='. Give each setting a line of its own")))
            .toList();

    /** What is wrong with it and how to mend that, or null. It does not repeat the text, which may be a secret. */
    public static @Nullable String ofPath(String path) {
        return first(OF_PATHS, path);
    }

    /** Like {@link #ofPath}, for a value from a file or a variable, which no shell has seen. */
    public static @Nullable String ofSetting(String value) {
        return first(OF_SETTINGS, value);
    }

    private static Misreading of(String sign, String problem) {
        return new Misreading(Pattern.compile(sign), problem);
    }

    private static @Nullable String first(List<Misreading> misreadings, String text) {
        return misreadings.stream()
                .filter(misreading -> misreading.sign.matcher(text).find())
                .map(Misreading::problem)
                .findFirst()
                .orElse(null);
    }
}
