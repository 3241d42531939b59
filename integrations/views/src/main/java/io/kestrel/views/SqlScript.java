package io.kestrel.views;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds the statements in a text, as each database does. They differ in what is a quote or a comment. */
enum SqlScript {
    POSTGRESQL(
            "/\\*|--[^\\r\\n]*+|(?<![\\w$])[eE]'(?:[^'\\\\]++|\\\\.|'')*+'|(?<![\\w$])(\\$\\w*+\\$).*?\\1",
            "CREATE\\s++(OR\\s++REPLACE\\s++)?(FUNCTION|PROCEDURE)\\b.*\\bBEGIN\\s++ATOMIC\\b"),
    SQLITE(
            "/\\*.*?(?:\\*/|\\z)|--[^\\n]*+|`[^`]*+`|\\[[^\\]]*+]",
            "CREATE\\s++(TEMP(ORARY)?\\s++)?TRIGGER\\b.*\\bBEGIN\\b");

    private final Pattern tokens;

    /** The statements in the body of a trigger or function belong to the one that creates it, up to their {@code END}. */
    private final Pattern opensABody;

    SqlScript(String ownTokens, String opensABody) {
        this.tokens = Pattern.compile(";|'[^']*+'|\"[^\"]*+\"|" + ownTokens, Pattern.DOTALL);
        this.opensABody = Pattern.compile(opensABody, Pattern.DOTALL | Pattern.CASE_INSENSITIVE);
    }

    /** Each is without its comments and whatever it has in quotes. None is blank. */
    List<String> statements(String text) {
        StringBuilder bare = new StringBuilder();
        Matcher token = tokens.matcher(text);
        int at = 0;
        while (token.find(at)) {
            bare.append(text, at, token.start()).append(token.group().equals(";") ? ';' : ' ');
            at = this == POSTGRESQL && token.group().equals("/*") ? endOfComment(text, token.end()) : token.end();
        }
        List<String> statements = new ArrayList<>();
        boolean inABody = false;
        for (String each : bare.append(text, at, text.length()).toString().split(";", -1)) {
            String statement = each.strip();
            if (inABody) inABody = !statement.equalsIgnoreCase("END");
            else if (!statement.isEmpty()) {
                statements.add(statement);
                inABody = opensABody.matcher(statement).lookingAt();
            }
        }
        return statements;
    }

    /** PostgreSQL's comments nest. */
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
