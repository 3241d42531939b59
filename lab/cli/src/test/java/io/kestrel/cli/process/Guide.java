package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** One of the project's documents, as a source of examples. It remembers which commands a test has taken. */
final class Guide {
    static final Path ROOT = Path.of("../..");

    private static final String PROGRAM = "(?:\\./kestrel|kestrel|curl|pip|python) ";
    /** It ends with its line, or where a remark begins. */
    private static final Pattern SET_OUT = Pattern.compile("(?m)^(?: {4})?(" + PROGRAM + ".*?)(?: {2}.*| #.*)?$");

    private static final Pattern IN_A_SENTENCE = Pattern.compile("`(" + PROGRAM + "[^`]*)`");

    private final String name;
    private final String text;
    private final Set<String> taken = new HashSet<>();

    /** @param name from the project's root, such as {@code docs/api.md} */
    Guide(String name) {
        this(name, read(ROOT.resolve(name)).replaceAll(" \\\\\n +", " "));
    }

    private Guide(String name, String text) {
        this.name = name;
        this.text = text;
    }

    /** The part under a heading of the second level. */
    Guide section(String heading) {
        return new Guide(name, textUnder(heading));
    }

    /** All but that part, which another test takes. */
    Guide without(String heading) {
        return new Guide(name, text.replace(textUnder(heading), ""));
    }

    Stream<String> commands() {
        return Stream.concat(find(SET_OUT), find(IN_A_SENTENCE));
    }

    /** The first command that begins so. */
    String take(String beginning) {
        String command = commands()
                .filter(candidate -> candidate.startsWith(beginning))
                .findFirst()
                .orElseThrow(() -> new AssertionError(name + " has no command that begins with " + beginning));
        taken.add(command);
        return command;
    }

    /** Of the commands that have a line of their own. */
    List<String> notTaken() {
        return find(SET_OUT).filter(command -> !taken.contains(command)).toList();
    }

    /** The indented block that begins so. */
    String block(String beginning) {
        return find(Pattern.compile("(?m)^( {4}" + Pattern.quote(beginning) + ".*\n(?: {4}.*\n)*)"))
                .findFirst()
                .orElseThrow(() -> new AssertionError(name + " has no block that begins with " + beginning))
                .stripIndent();
    }

    List<String> fenced(String language) {
        List<String> blocks =
                find(Pattern.compile("(?s)```" + language + "\n(.*?)```")).toList();
        assertThat(blocks).as("the %s blocks of %s", language, name).isNotEmpty();
        return blocks;
    }

    /** Java cannot be run from a document, so a test holds a copy. */
    void requireJavaIsCopiedIn(Class<?> test) {
        String source = read(Path.of("src/test/java", test.getName().replace('.', '/') + ".java"));
        for (String example : fenced("java")) assertThat(source).containsIgnoringWhitespaces(example);
    }

    @Override
    public String toString() {
        return name;
    }

    private String textUnder(String heading) {
        return find(Pattern.compile("(?ms)^## " + Pattern.quote(heading) + "\n(.*?)(?=^## |\\z)"))
                .findFirst()
                .orElseThrow(() -> new AssertionError(name + " has no section " + heading));
    }

    private Stream<String> find(Pattern pattern) {
        return pattern.matcher(text).results().map(match -> match.group(1));
    }

    static String read(Path file) {
        try {
            return Files.readString(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
