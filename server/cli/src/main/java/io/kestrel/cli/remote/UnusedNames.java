package io.kestrel.cli.remote;

import io.kestrel.cli.common.Output;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import io.kestrel.model.UnavailableException;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/** Names the types and the tag of a rule that no event has. A misspelt one switches the rule off, and breaks no balance. */
final class UnusedNames {
    private final KestrelClient client;
    private final Output output;
    private final Map<Query, Long> counts = new HashMap<>();

    UnusedNames(KestrelClient client, Output output) {
        this.client = client;
        this.output = output;
    }

    void noteThoseOf(Rule rule) {
        try {
            Stream.concat(rule.taken().stream(), rule.returned().stream())
                    .forEach(type -> noteIfUnused(rule, "type", type, Query.ofTypes(type)));
            if (!rule.isPrefix()) noteIfUnused(rule, "tag", rule.tag(), Query.tagged(rule.tag()));
        } catch (InvalidRequestException | UnavailableException unread) {
            // The rule is set, or checked, all the same, and the exit code must say so.
            output.note("%s: its spelling could not be checked: %s".formatted(rule.name(), unread.getMessage()));
        }
    }

    private void noteIfUnused(Rule rule, String kind, String name, Query query) {
        if (counts.computeIfAbsent(query, client::count) == 0)
            output.note("%s: no event has the %s %s. Check its spelling."
                    .formatted(rule.name(), kind, EventFormat.printable(name)));
    }
}
