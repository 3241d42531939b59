package io.kestrel.gateway.http;

import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Limit;
import io.kestrel.model.Limits;
import io.kestrel.model.Rule;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A rule as JSON. What is written can be read again, so a listed rule can be sent back. */
final class RuleJson {
    /** @param force see {@link io.kestrel.model.RuleChange} */
    record Given(Rule rule, boolean force) {}

    private RuleJson() {}

    /** @param nameInUrl null for a rule that is only checked, and so needs no name */
    static Given read(JsonIn in, @Nullable String nameInUrl) {
        String tag = null;
        boolean isPrefix = false;
        List<String> taken = List.of();
        List<String> returned = List.of();
        Long atMost = null;
        boolean sum = false;
        boolean force = false;
        for (String field : in.fields("name", "tag", "tagPrefix", "taken", "returned", "atMost", "sum", "force")) {
            switch (field) {
                case "sum" -> sum = in.flag();
                case "force" -> force = in.flag();
                case "name" -> {
                    if (!in.string().equals(nameInUrl) && nameInUrl != null)
                        throw in.malformed("differs from the name in the URL; leave it out");
                }
                case "taken" -> taken = in.list(Limits.RULE_TYPES, JsonIn::string);
                case "returned" -> returned = in.list(Limits.RULE_TYPES, JsonIn::string);
                case "atMost" -> atMost = in.wholeNumber();
                default -> {
                    if (tag != null) throw in.malformed("cannot be given too; use either tag or tagPrefix");
                    tag = in.string();
                    isPrefix = field.equals("tagPrefix");
                }
            }
        }
        if (tag == null) throw InvalidRequestException.malformed("tag", "is missing; give either tag or tagPrefix");
        if (atMost == null && sum) atMost = Limit.UNBOUNDED;
        if (atMost == null)
            throw InvalidRequestException.malformed("atMost", "is missing; say how high a balance may go");
        String name = Objects.requireNonNullElse(nameInUrl, "unnamed");
        return new Given(new Rule(name, tag, isPrefix, taken, returned, atMost, sum), force);
    }

    static void write(Rule rule, JsonOut out) {
        out.object(() -> {
            out.field("name", rule.name())
                    .field(rule.isPrefix() ? "tagPrefix" : "tag", rule.tag())
                    .field("taken", rule.taken())
                    .field("returned", rule.returned());
            if (rule.hasUpperBound()) out.field("atMost", rule.atMost());
            if (rule.sum()) out.field("sum", true);
        });
    }
}
