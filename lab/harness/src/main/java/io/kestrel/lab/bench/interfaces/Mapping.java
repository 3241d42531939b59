package io.kestrel.lab.bench.interfaces;

import io.kestrel.client.KestrelClient;
import io.kestrel.lab.bench.audit.Ledger;
import io.kestrel.model.BalanceQuery;
import io.kestrel.model.Event;
import io.kestrel.model.Newest;
import io.kestrel.model.Rule;
import io.kestrel.model.StoredEvent;
import io.kestrel.model.TagBalance;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.zip.CRC32;

/** Loads one whole seat map by its balances. Its answer stands for every row. */
final class Mapping implements Operation<Mapping.Load> {
    private static final String RULE = "one-a-place";
    private static final String HELD = "PlaceHeld";
    private static final String PAID = "PlacePaid";
    private static final String FREED = "PlaceFreed";
    private static final int MAPS = 3;
    private static final int EVENTS_AN_APPEND = 2_000;

    /** @param types one of them is unused and new each time, so that the node has no earlier answer to share */
    record Load(String prefix, List<String> types) implements Call {
        @Override
        public String make(Caller caller) {
            return digest(caller.balances(new BalanceQuery(RULE, prefix, types)));
        }

        @Override
        public Map<String, Object> toJson() {
            return Map.of("rule", RULE, "tag", prefix, "types", types);
        }
    }

    private final Ledger ledger;
    private final Map<String, String> digests = new HashMap<>();
    private long calls;

    /** Each seat has been held, freed and held again, and every other one paid for. */
    Mapping(Inputs inputs, Ledger ledger, KestrelClient client) {
        this.ledger = ledger;
        client.admin().setRule(Rule.onPrefix(RULE, "place:", 1, HELD).less(FREED));
        for (int map = 0; map < MAPS; map++) {
            Map<String, TagBalance> rows = new TreeMap<>();
            List<String> seats = IntStream.range(0, inputs.seatsOfAMap())
                    .mapToObj((prefix(map) + "%d")::formatted)
                    .toList();
            for (String type : List.of(HELD, FREED, HELD, PAID)) {
                List<Event> steps = IntStream.range(0, seats.size())
                        .filter(seat -> !type.equals(PAID) || seat % 2 == 0)
                        .mapToObj(seat -> Event.of(type, seats.get(seat)))
                        .toList();
                for (int from = 0; from < steps.size(); from += EVENTS_AN_APPEND) {
                    for (StoredEvent stored : Inputs.store(
                            steps.subList(from, Math.min(steps.size(), from + EVENTS_AN_APPEND)), client, ledger)) {
                        String seat = stored.event().tags().getFirst();
                        rows.put(seat, new TagBalance(seat, BigInteger.ONE, Newest.of(stored)));
                    }
                }
            }
            digests.put(prefix(map), digest(List.copyOf(rows.values())));
        }
    }

    private static String prefix(long map) {
        return "place:" + map + "/";
    }

    /** The Python and TypeScript drivers compute the same. */
    private static String digest(List<TagBalance> rows) {
        var names = new CRC32();
        long numbers = 0;
        for (TagBalance row : rows) {
            Newest newest = Objects.requireNonNull(row.newest());
            names.update((row.tag() + newest.type()).getBytes(StandardCharsets.UTF_8));
            numbers += row.balance().longValue() * newest.position().value();
        }
        return rows.size() + "/" + names.getValue() + "/" + numbers;
    }

    @Override
    public String name() {
        return "balances";
    }

    @Override
    public boolean isNative() {
        return true;
    }

    @Override
    public Load next() {
        return new Load(prefix(calls % MAPS), List.of(HELD, PAID, "Unused" + calls++));
    }

    @Override
    public void check(List<Load> loads, List<Answer> answers) {
        for (int i = 0; i < loads.size(); i++) {
            String prefix = loads.get(i).prefix;
            if (answers.get(i).value() instanceof String digest && !digest.equals(digests.get(prefix)))
                ledger.wrongAnswer("the balances of %s were %s, not %s".formatted(prefix, digest, digests.get(prefix)));
        }
    }
}
