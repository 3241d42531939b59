package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.ConsumerMessage;
import io.kestrel.model.ConsumerStatus;
import io.kestrel.model.Event;
import io.kestrel.model.FollowUp;
import io.kestrel.model.Limit;
import io.kestrel.model.Nack;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Receipt;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleChange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExportRoundTripTest extends RealProcessTest {
    private final List<Append> appends = new ArrayList<>();
    private final List<RuleChange> ruleChanges = new ArrayList<>();
    private final TreeSet<String> consumers = new TreeSet<>();
    private long distantFollowUps;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void theImportOfARandomLogAnswersAsItsSourceDoes(long seed) throws IOException {
        start(1);
        var random = new SplittableRandom(seed);
        KestrelClient source = client();
        long held = 0;
        for (int round = 0; round < 6; round++) {
            for (int step = 0; step < 80; step++) act(source, random);
            String gained = export("--after", "" + Math.max(0, held - random.nextInt(20)));
            held = importing(gained, dir.resolve("stepwise")).json().get("head").asLong();
        }
        source.abandon("after the last event");
        await("the follow-ups that are due", () -> {
            String lines = export();
            return count(lines, "\"followUp\"") - count(lines, "\"followUpEnded\"") == distantFollowUps;
        });

        // A restart ends the deliveries that are under way, as the move does.
        LocalNode node = cluster.node("n1");
        String exported = export();
        node.kill();
        String salvaged =
                CommandRun.of("salvage", node.dataDir().toString()).succeeded().out();
        assertThat(withoutWhatFollows(salvaged)).startsWith(withoutWhatFollows(exported));
        node.start();
        cluster.awaitReady();
        Map<String, Object> expected = answers(salvaged);

        cluster = closedAfterwards(LocalCluster.prepare(
                ClusterOptions.in(dir.resolve("imported")).nodes(1).light()));
        assertThat(importing(salvaged, cluster.node("n1").dataDir()).json().get("hash"))
                .isEqualTo(importing(salvaged, dir.resolve("stepwise")).json().get("hash"));
        cluster.startAll();
        cluster.node("n1").await("an answer", _ -> true);
        kestrel("init").succeeded();
        cluster.awaitReady();

        assertThat(answers(salvaged)).containsExactlyEntriesOf(expected);
        assertThat(withoutWhatFollows(export())).startsWith(withoutWhatFollows(salvaged));
        assertThat(salvaged)
                .contains(
                        "\"keyClosed\"",
                        "\"ruleSet\"",
                        "\"ruleRemoved\"",
                        "\"row\"",
                        "\"followUpEnded\"",
                        "\"abandoned\"",
                        "\"limit\"",
                        "\"rule\"",
                        "\"notAfter\"");
        kestrel("verify").succeeded();
    }

    @Test
    void anExportThatAcceptsAnyLagNeedsNoMajority() {
        start(3);
        client().admin().setRule(Rule.onPrefix("one-a-seat", "seat:", 1, "SeatSold"));
        committed(client().append(sale("A1", "ada")));
        String whole = export();
        LocalNode survivor = cluster.node("n3");
        survivor.await("the sale", status -> status.head().value() == 1);
        cluster.node("n1").kill();
        cluster.node("n2").kill();

        assertThat(export("--at-least", "0", "--timeout", "30"))
                .isEqualTo(whole)
                .contains("one-a-seat", "seat:A1");
    }

    private void act(KestrelClient client, SplittableRandom random) {
        String consumer = "worker-" + random.nextInt(3);
        int choice = random.nextInt(100);
        if (choice < 50) send(client, anAppend(random));
        else if (choice < 55) abandon(client, anAppend(random));
        else if (choice < 63) changeARule(client, random);
        else if (consumers.add(consumer)) client.consumers().put(aConsumer(consumer, random));
        else if (choice < 64 && consumers.remove(consumer)) client.consumers().delete(consumer);
        else if (choice < 68)
            client.consumers().parked(consumer, Position.of(0)).stream()
                    .limit(2)
                    .forEach(parked -> client.consumers().replay(consumer, parked.position()));
        else work(client, consumer, random);
    }

    private Append anAppend(SplittableRandom random) {
        String seat = "seat:" + random.nextInt(40);
        String fan = "fan:" + random.nextInt(12);
        Event sold = Event.of("SeatSold", seat, fan);
        Append append = Append.of(random.nextInt(4) == 0 ? sold : sold.withAmount(fan, 1));
        Duration delay = random.nextBoolean() ? Duration.ofMillis(1 + random.nextInt(300)) : Duration.ofDays(1);
        append = switch (random.nextInt(7)) {
            case 0 -> append.within(Limit.atMost(2, Query.typeAndTags("SeatSold", fan)));
            case 1 -> append.notAfter(Instant.ofEpochMilli(1000));
            case 2, 3 ->
                Append.of(Event.of("Held", seat, fan), Event.of("Mailed", fan))
                        .followedBy(FollowUp.after(delay, sold).unless(Query.tagged(fan)));
            default -> append;
        };
        return append.withKey("order-" + appends.size());
    }

    private void send(KestrelClient client, Append append) {
        appends.add(append);
        if (client.append(append) instanceof AppendResult.Committed
                && append.extras().followUp() instanceof FollowUp followUp
                && followUp.delay().toDays() > 0) distantFollowUps++;
    }

    private void abandon(KestrelClient client, Append append) {
        appends.add(append);
        client.abandon(append.key());
    }

    private void changeARule(KestrelClient client, SplittableRandom random) {
        Rule rule = random.nextBoolean()
                ? Rule.onPrefix("seats", "seat:", 1 + random.nextInt(2), "SeatSold")
                : Rule.onPrefix("fans", "fan:", 4 + random.nextInt(6), "SeatSold")
                        .summing();
        ruleChanges.add(
                random.nextInt(3) == 0
                        ? RuleChange.remove(rule.name())
                        : RuleChange.set(rule).forced());
        client.admin().change(ruleChanges.getLast());
    }

    private static ConsumerDefinition aConsumer(String name, SplittableRandom random) {
        var consumer = ConsumerDefinition.of(name, random.nextBoolean() ? Query.ALL : Query.ofTypes("SeatSold"))
                .maxAttempts(1 + random.nextInt(2))
                .ackWithin(Duration.ofMinutes(10));
        return random.nextBoolean() ? consumer : consumer.orderBy("fan:").strict(random.nextBoolean());
    }

    private void work(KestrelClient client, String consumer, SplittableRandom random) {
        for (ConsumerMessage message : client.consumers().receive(consumer, 4, Duration.ZERO)) {
            List<Receipt> receipt = List.of(message.receipt());
            switch (random.nextInt(7)) {
                case 0, 1 -> client.consumers().nack(consumer, receipt, Nack.failed("no paper", Duration.ZERO));
                case 2 ->
                    send(
                            client,
                            Append.of(Event.of("Issued"))
                                    .withKey("ticket-" + appends.size())
                                    .acknowledging(message.receipt()));
                case 3 -> {}
                default -> client.consumers().ack(consumer, receipt);
            }
        }
    }

    /** What the cluster says of every key, rule, follow-up and consumer. It does all the consumers' work. */
    private Map<String, Object> answers(String lines) {
        KestrelClient client = client();
        Map<String, Object> answers = new TreeMap<>();
        for (Append append : appends) answers.put(append.key(), client.append(append));
        // Late copies, which must change nothing.
        ruleChanges.reversed().forEach(client.admin()::change);
        answers.put("rules", client.admin().rules());

        await(
                "the follow-ups in the status",
                () -> followUps(client).get("pending") instanceof Number pending
                        && pending.longValue() == distantFollowUps
                        && List.of("committed", "dropped", "declined").stream()
                                .allMatch(outcome -> followUps(client).get(outcome) instanceof Number ended
                                        && ended.longValue() == count(lines, "\"outcome\":\"" + outcome)));
        answers.put("last declined", String.valueOf(followUps(client).get("lastDeclined")));

        for (ConsumerStatus status : client.consumers().list()) {
            String name = status.definition().name();
            answers.put(name, status.definition());
            answers.put(name + " gets", drain(client, name));
        }
        return answers;
    }

    /** The attempt at which each open message comes, and each parked one, which is discarded to let later ones go. */
    private static Map<Long, Object> drain(KestrelClient client, String name) {
        Map<Long, Object> messages = new TreeMap<>();
        await("the end of " + name + "'s work", () -> {
            for (ConsumerMessage message : client.consumers().receive(name, 1000, Duration.ofMillis(100))) {
                messages.put(message.position().value(), message.attempt());
                client.consumers().ack(name, List.of(message.receipt()));
            }
            client.consumers().parked(name, Position.of(0)).forEach(parked -> {
                if (client.consumers().discard(name, parked.position()))
                    messages.put(parked.position().value(), parked);
            });
            return client.consumers().list().stream()
                    .anyMatch(status ->
                            status.definition().name().equals(name) && status.lagEvents() + status.parked() == 0);
        });
        return messages;
    }

    private static Map<?, ?> followUps(KestrelClient client) {
        return client.status().details().get("followUps") instanceof Map<?, ?> totals ? totals : Map.of();
    }

    private static String withoutWhatFollows(String lines) {
        return lines.replaceAll(",\"more(Events)?\":(true|false)", "");
    }

    private static long count(String lines, String text) {
        return lines.lines().filter(line -> line.contains(text)).count();
    }

    private String export(String... options) {
        List<String> arguments = new ArrayList<>(List.of("read", "--export"));
        arguments.addAll(List.of(options));
        return kestrel(arguments.toArray(String[]::new)).succeeded().out();
    }

    private CommandRun importing(String lines, Path folder) throws IOException {
        Path file = Files.writeString(dir.resolve("lines"), lines);
        return CommandRun.of("import", file.toString(), "--data", folder.toString(), "--json")
                .succeeded();
    }
}
