package io.kestrel.cli.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Checks that the relative links of Markdown files lead to files and headings that exist. */
final class Links {
    private static final Pattern LINK = Pattern.compile("\\]\\((?![a-z]+:)([^)#\\s]*)(?:#([^)\\s]+))?\\)");
    private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)$");

    private Links() {}

    static List<String> brokenUnder(Path folder) throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            return files.filter(file -> file.toString().endsWith(".md"))
                    .flatMap(Links::brokenIn)
                    .toList();
        }
    }

    static Stream<String> brokenIn(Path document) {
        return LINK.matcher(Guide.read(document))
                .results()
                .filter(link -> {
                    Path target = link.group(1).isEmpty() ? document : document.resolveSibling(link.group(1));
                    return !Files.exists(target) || (link.group(2) != null && !hasHeading(target, link.group(2)));
                })
                .map(link -> document + ": " + link.group());
    }

    private static boolean hasHeading(Path document, String anchor) {
        return HEADING.matcher(Guide.read(document))
                .results()
                .map(heading -> heading.group(1).toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", ""))
                .anyMatch(words -> words.replace(' ', '-').equals(anchor));
    }
}
