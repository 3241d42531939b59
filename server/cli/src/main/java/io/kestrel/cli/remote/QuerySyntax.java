package io.kestrel.cli.remote;

import io.kestrel.model.Query;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import picocli.CommandLine.TypeConversionException;

/** Queries on the command line: {@code type=A,tag=x,tag=y} is one item, {@code |} joins items, and {@code *} matches all. */
final class QuerySyntax implements picocli.CommandLine.ITypeConverter<Query> {
    static final String HELP = """
            A QUERY such as 'type=SeatSold,tag=show:7,tag=fan:ada' matches events of any
            of its types that carry all of its tags. '|' joins alternatives, and '*'
            matches everything.""";

    @Override
    public Query convert(String text) {
        if (text.equals("*")) return Query.ALL;
        return new Query(
                Arrays.stream(text.split("\\|", -1)).map(QuerySyntax::item).toList());
    }

    private static Query.Item item(String text) {
        List<String> types = new ArrayList<>();
        List<String> tags = new ArrayList<>();
        for (String term : text.split(",", -1)) {
            if (term.startsWith("type=")) types.add(term.substring("type=".length()));
            else if (term.startsWith("tag=")) tags.add(term.substring("tag=".length()));
            else throw new TypeConversionException("'" + term + "' is neither type=NAME nor tag=NAME");
        }
        return new Query.Item(types, tags);
    }
}
