package io.kestrel.views;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds the statements in a text, as PostgreSQL and SQLite do. */
final class SqlScript {
    private static final Pattern TOKEN = Pattern.compile(
            String.join(
                    "|",
                    ";",
                    "/\\*",
                    "--[^\\r\\n]*+",
                    "'[^']*+'",
                    "\"[^\"]*+\"",
                    "`[^`]*+`",
                    "(?<![\\w$])[eE]'(?:[^'\\\\]++|\\\\.|'')*+'",
                    "(?<![\\w$])(\\$\\w*+\\$).*?\\1"),
            Pattern.DOTALL);

    /** The statements in the body of a trigger or function belong to the one that creates it, up to their {@code END}. */
    private static final Pattern OPENS_A_BODY =
            Pattern.compile("(?is)CREATE\\b.*?(\\bTRIGGER\\b.*\\bBEGIN\\b|\\bBEGIN\\s++ATOMIC\\b)");

    private SqlScript() {}

    /** Each is without its comments and whatever it has in quotes. None is blank. */
    static List<String> statements(String text) {
        StringBuilder bare = new StringBuilder();
        Matcher token = TOKEN.matcher(text);
        int at = 0;
        while (token.find(at)) {
            bare.append(text, at, token.start()).append(token.group().equals(";") ? ';' : ' ');
            at = token.group().equals("/*") ? endOfComment(text, token.end()) : token.end();
        }
        List<String> statements = new ArrayList<>();
        boolean inABody = false;
        for (String each : bare.append(text, at, text.length()).toString().split(";", -1)) {
            String statement = each.strip();
            if (inABody) inABody = !statement.equalsIgnoreCase("END");
            else if (!statement.isEmpty()) {
                statements.add(statement);
                inABody = OPENS_A_BODY.matcher(statement).lookingAt();
            }
        }
        return statements;
    }

    /** Comments nest. */
    private static int endOfComment(String text, int from) {
        int at = from;
        for (int depth = 1; depth > 0 && at < text.length(); ) {
            int change = text.startsWith("/*", at) ? 1 : text.startsWith("*/", at) ? -1 : 0;
            depth += change;
            at += change == 0 ? 1 : 2;
        }
        return at;
    }
}
