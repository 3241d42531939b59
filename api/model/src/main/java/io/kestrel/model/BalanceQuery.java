package io.kestrel.model;

import static io.kestrel.model.InvalidRequestException.malformed;
import static io.kestrel.model.InvalidRequestException.tooLarge;

import java.util.List;
import java.util.Objects;

/**
 * Asks for every tag under a prefix whose balance under a rule is not zero.
 *
 * @param prefix if it is empty, all tags that the rule covers
 * @param types of the events that {@link TagBalance#newest} is one of. If there are none, the rule's.
 */
public record BalanceQuery(String rule, String prefix, List<String> types) {
    public BalanceQuery {
        Objects.requireNonNull(rule, "rule");
        Objects.requireNonNull(prefix, "prefix");
        types = Names.distinct(types);
    }

    public static BalanceQuery of(String rule, String prefix) {
        return new BalanceQuery(rule, prefix, List.of());
    }

    /** The same balances, each with its tag's newest event of these types. */
    public BalanceQuery withNewestOf(String... wanted) {
        return new BalanceQuery(rule, prefix, List.of(wanted));
    }

    /** The same question with nothing left to the rule: the prefix that both select, and the types written out. */
    public BalanceQuery under(Rule definition) {
        boolean hasAll = definition.tag().startsWith(prefix);
        // An empty answer would show every seat as free.
        if (!hasAll && !definition.covers(prefix))
            throw malformed(
                    "prefix",
                    "begins no tag of the rule %s, which covers %s%s"
                            .formatted(rule, definition.tag(), definition.isPrefix() ? "*" : ""));
        return new BalanceQuery(
                rule,
                hasAll ? definition.tag() : prefix,
                types.isEmpty() ? Lists.concat(definition.taken(), definition.returned()) : types);
    }

    /** @throws InvalidRequestException if it is beyond the {@link Limits} */
    public void validate() {
        try {
            Limits.validateRuleName(rule);
        } catch (InvalidRequestException bad) {
            throw malformed("rule", bad.answer().message());
        }
        if (Limits.utf8Bytes("prefix", prefix) > Limits.NAME_BYTES)
            throw tooLarge("prefix", "may have " + Limits.NAME_BYTES + " bytes, as a tag may");
        if (types.size() > Limits.RULE_TYPES) throw tooLarge("types", "may list " + Limits.RULE_TYPES + "; use fewer");
        Limits.validate(Query.of(new Query.Item(types, List.of())));
    }
}
