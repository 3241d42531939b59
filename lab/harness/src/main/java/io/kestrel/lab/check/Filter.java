package io.kestrel.lab.check;

import java.util.List;

/** A query: any of these terms, or everything if there are none. */
public record Filter(List<Term> anyOf) {
    public static final Filter EVERYTHING = new Filter(List.of());

    /** Any of these types, if some are listed, with all of these tags. */
    public record Term(List<String> types, List<String> tags) {}

    /** For a sum, whose terms all have the same one tag. */
    String summedTag() {
        return anyOf.getFirst().tags().getFirst();
    }

    public static Filter tagged(String... tags) {
        return new Filter(List.of(new Term(List.of(), List.of(tags))));
    }
}
