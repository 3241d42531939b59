package io.kestrel.gateway.access;

import io.kestrel.model.Limits;

/** Shortens an admin call's arguments, as JSON or protobuf's text, so that no padding can push one of them out of the log. */
final class AuditedArguments {
    /** The longest name, with each byte escaped. */
    private static final int LONGEST_STRING = 6 * Limits.NAME_BYTES;
    /** No call that is carried out has more. The largest is a rule, whose two lists may repeat a type. */
    private static final int LONGEST = (2 * Limits.RULE_TYPES + 8) * LONGEST_STRING;

    private AuditedArguments() {}

    /** Keeps one of each run of spaces, and the start of each string. */
    static String shorten(String arguments) {
        var kept = new StringBuilder();
        int at = 0;
        while (at < arguments.length() && kept.length() < LONGEST) {
            int end = endOfPart(arguments, at);
            if (arguments.charAt(at) <= ' ') kept.append(' ');
            else if (end - at <= LONGEST_STRING + 2) kept.append(arguments, at, end);
            else kept.append(arguments, at, at + LONGEST_STRING).append("...\"");
            at = end;
        }
        return at < arguments.length() ? kept + "..." : kept.toString();
    }

    /** A part is a quoted string, a run of spaces, or any other character. */
    private static int endOfPart(String text, int start) {
        int at = start + 1;
        if (text.charAt(start) <= ' ') {
            while (at < text.length() && text.charAt(at) <= ' ') at++;
        } else if (text.charAt(start) == '"') {
            while (at < text.length() && text.charAt(at) != '"') at += text.charAt(at) == '\\' ? 2 : 1;
            at++;
        }
        return Math.min(at, text.length());
    }
}
