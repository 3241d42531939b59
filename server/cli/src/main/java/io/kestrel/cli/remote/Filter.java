package io.kestrel.cli.remote;

import io.kestrel.cli.common.CommandFailure;
import io.kestrel.model.Query;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that choose events. With none, all are chosen. */
final class Filter {
    @Option(names = "--type", paramLabel = "TYPE", description = "Events of this type; repeat it for any of several.")
    List<String> types = new ArrayList<>();

    @Option(
            names = {"-t", "--tag"},
            paramLabel = "TAG",
            description = "Events with this tag; repeat it for all of several.")
    List<String> tags = new ArrayList<>();

    @Option(
            names = {"-q", "--query"},
            paramLabel = "QUERY",
            converter = QuerySyntax.class,
            description = "Instead of --type and --tag.")
    @Nullable
    Query query;

    Query query() {
        boolean simple = !types.isEmpty() || !tags.isEmpty();
        if (query != null && simple) throw CommandFailure.invalid("Give either --query, or --type and --tag.");
        if (query != null) return query;
        return simple ? Query.of(new Query.Item(types, tags)) : Query.ALL;
    }
}
