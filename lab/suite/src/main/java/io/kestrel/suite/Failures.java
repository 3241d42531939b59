package io.kestrel.suite;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The end of a failed run's output. CI may show little more than that, so the failures share a fixed room. */
final class Failures {
    private static final int ROOM_CHARS = 2300;

    /** With less, a failure would be little more than its name. */
    private static final int LEAST_CHARS_EACH = 230;

    private static final String CUT = " ...";

    private final List<String> all = new ArrayList<>();

    /** What matters most comes first, since the end may be cut off. */
    void add(String failure) {
        all.add(failure);
    }

    int count() {
        return all.size();
    }

    /** Short ones come first, and leave the room that they do not need to the long ones. */
    List<String> fitted() {
        List<String> shown = all.stream()
                .limit(ROOM_CHARS / LEAST_CHARS_EACH)
                .sorted(Comparator.comparingInt(String::length))
                .toList();
        List<String> fitted = new ArrayList<>();
        int room = ROOM_CHARS;
        for (String failure : shown) {
            fitted.add(cut(failure, room / (shown.size() - fitted.size())));
            room -= fitted.getLast().length();
        }
        if (all.size() > shown.size()) fitted.add("And " + (all.size() - shown.size()) + " more, above.");
        return fitted;
    }

    static String cut(String text, int chars) {
        return text.length() > chars ? text.substring(0, chars - CUT.length()) + CUT : text;
    }
}
