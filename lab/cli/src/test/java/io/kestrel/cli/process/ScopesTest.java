package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.client.ClientRuntime;
import io.kestrel.client.KestrelClient;
import io.kestrel.client.NodeHandle;
import io.kestrel.client.Subscription;
import io.kestrel.gateway.access.Grant;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Clause;
import io.kestrel.model.Condition;
import io.kestrel.model.Consistency;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.ConsumerMessage;
import io.kestrel.model.Event;
import io.kestrel.model.FollowUp;
import io.kestrel.model.Group;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Rule;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import io.kestrel.protocol.ConsumersGrpc;
import io.kestrel.protocol.ConsumersWire;
import io.kestrel.protocol.StoreGrpc;
import io.kestrel.protocol.ToWire;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ScopesTest extends SecureProcessTest {
    private static final Query PAID = Query.ofTypes("SeatPaid");

    @Test
    void eachEventNamesItsWriterThroughAnyNodeAndAChangeOfLeaderAndNoScopeSlips() throws Exception {
        start(options(3).replicas(1).secure(true));
        Map<String, String> acknowledged = new ConcurrentHashMap<>();
        var running = new AtomicBoolean(true);
        List<Future<?>> services = new ArrayList<>();
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            try {
                for (String name : List.of("mail", "mailer", "w".repeat(63))) {
                    String secret = addEverywhere(name, "--append-types", name + ".*", "--read-types", name + ".*");
                    for (LocalNode node : cluster.nodes()) {
                        NodeHandle handle = handle(node, secret);
                        services.add(threads.submit(() -> {
                            while (running.get()) appendSome(handle, name, acknowledged);
                        }));
                    }
                }
                await("appends", () -> acknowledged.size() > 1000);
                cluster.leader().kill();
                int atTheKill = acknowledged.size();
                await("more appends", () -> acknowledged.size() > atTheKill + 1000);
            } finally {
                running.set(false);
            }
        }
        for (Future<?> service : services) service.get();

        KestrelClient admin = client();
        await("the follow-ups", () -> admin.count(Query.tagged("later")) >= admin.count(Query.tagged("now")));
        for (LocalNode node : cluster.nodes()) {
            if (!node.isAlive()) continue;
            List<StoredEvent> log = at(node).wholeLog();
            assertThat(log).allMatch(stored -> stored.event().type().equals(stored.writer() + ".Sent"));
            assertThat(log.stream()
                            .filter(stored -> stored.event().tags().contains("now"))
                            .collect(Collectors.toMap(stored -> stored.tagValue("id:"), StoredEvent::writer)))
                    .containsAllEntriesOf(acknowledged);
        }
        try (Subscription ofBlocks = admin.subscribe(Query.ALL, Position.START)) {
            List<StoredEvent> delivered = new ArrayList<>();
            while (delivered.size() < acknowledged.size())
                delivered.addAll(ofBlocks.next().events());
            assertThat(delivered).allMatch(stored -> stored.event().type().equals(stored.writer() + ".Sent"));
        }
    }

    private static void appendSome(NodeHandle node, String name, Map<String, String> acknowledged) {
        Map<String, CompletableFuture<AppendResult>> sent = new HashMap<>();
        for (int i = 0; i < 10; i++) {
            String id = UUID.randomUUID().toString();
            Append append = Append.of(Event.of(name + ".Sent", "now", "id:" + id))
                    .onlyIf(Clause.noneEver(Query.typeAndTags(name + ".Sent", "id:" + id)))
                    .followedBy(FollowUp.after(Duration.ofMillis(200), Event.of(name + ".Sent", "later")));
            sent.put(id, node.append(append, BRIEFLY));
        }
        AppendResult foreign =
                node.append(Append.of(Event.of("SeatRefunded")), BRIEFLY).join();
        assertThat(foreign).isNotInstanceOf(AppendResult.Committed.class);
        sent.forEach((id, answer) -> {
            if (answer.join() instanceof AppendResult.Committed) acknowledged.put(id, name);
            else
                assertThat(Direct.isFinal(answer.join()))
                        .as("%s", answer.join())
                        .isFalse();
        });
        LockSupport.parkNanos(5_000_000);
    }

    @Test
    void aBackupAndAnExportKeepTheWriters() throws IOException {
        startSecure(1);
        String secret = addToken("box-office", "append");
        committed(clientWith(() -> secret).append(sale("A1", "ada").withKey("order")));
        assertThat(committed(client().append(sale("A1", "ada").withKey("order")))
                        .duplicate())
                .isTrue();
        assertThat(send("POST /dcb/append", secrets().secret(Grant.APPEND), "{'events':[{'type':'SeatPaid'}]}"))
                .contains("\"position\":2");
        assertThat(send("POST /v1/read", secret, "{}")).contains("\"writer\":\"box-office\"");
        assertThat(kestrel("read").succeeded().out()).contains("SeatSold by box-office");
        String backup = dir.resolve("backup").toString();
        kestrel("backup", backup).succeeded();
        String export = Files.writeString(
                        dir.resolve("export"),
                        kestrel("read", "--export").succeeded().out())
                .toString();

        Map.of("restore", backup, "import", export).forEach((command, source) -> {
            cluster.killAllAndLoseSeals();
            CommandRun.of(command, source, "--dir", dir.resolve(command).toString(), "--base-port", "0")
                    .succeeded();
            start(ClusterOptions.in(dir.resolve(command)).light());
            committed(client().append(sale("A2", "bo")));
            assertThat(logOfEveryNode())
                    .as(command)
                    .extracting(StoredEvent::writer)
                    .containsExactly("box-office", "append", "");
        });
    }

    @Test
    void aMailerWorksWithinItsScopeUntilThatIsNarrowed() throws IOException {
        startSecure(1);
        KestrelClient admin = client();
        admin.consumers().put(ConsumerDefinition.of("mail", PAID));
        admin.admin().setRule(Rule.onPrefix("one-mail", "fan:", 1, "MailSent"));
        committed(admin.append(Append.of(Event.of("SeatPaid", "fan:ada"), Event.of("CardCharged"))
                .withKey("order")));
        String secret = addToken(
                "mailer",
                "append",
                "--append-types",
                "Mail*",
                "--read-types",
                "SeatPaid",
                "--own-keys",
                "second",
                "--rate",
                "500");
        KestrelClient mailer = clientWith(() -> secret);
        Event mail = Event.of("MailSent", "fan:ada");

        ConsumerMessage message =
                mailer.consumers().receive("mail", 1, Duration.ofSeconds(30)).getFirst();
        assertThat(message.events()).extracting(StoredEvent::writer).containsExactly("admin");
        committed(mailer.append(Append.of(mail).acknowledging(message.receipt())));
        Append second = Append.of(mail).withKey("second");
        var declined = (AppendResult.Declined) mailer.append(second);
        assertThat(declined.tag()).isEqualTo("fan:ada");
        assertThat(mailer.append(second)).isEqualTo(declined.asDuplicate());
        assertThat(((AppendResult.Declined) mailer.abandon("second")).explanation())
                .contains("one-mail", "may not see");
        assertThat(send("POST /v1/append", secret, "{'events':[{'type':'MailSent'}],'key':'order'}"))
                .contains("key_reused")
                .doesNotContainPattern("[0-9]");

        Subscription payments = closedAfterwards(mailer.subscribe(PAID, Position.START));
        await("the first payment", () -> !payments.next().events().isEmpty());
        Path file = secrets().tokens().path();
        Files.writeString(file, Files.readString(file).replace("=SeatPaid", "=MailSent"));
        await(
                "the new scope",
                () -> send("POST /v1/count", secret, "{'query':{'items':[{'types':['MailSent']}]}}")
                        .contains("\"count\":1"));
        committed(admin.append(Append.of(Event.of("SeatPaid", "fan:bo"))));
        assertThatThrownBy(
                        () -> await("the end", () -> !payments.next().events().isEmpty()))
                .hasMessageContaining("names the type SeatPaid");
        assertThat(mailer.count(Query.ofTypes("MailSent"))).isOne();
    }

    @Test
    void aRateIsSharedByAllConnectionsAndProtocolsAndSlowsNoOtherToken() {
        startSecure(1);
        int rate = 5;
        String secret = addToken("greedy", "append", "--rate", String.valueOf(rate));
        NodeHandle stream = handle(first(), secret);
        var unary = StoreGrpc.newBlockingStub(channel(secret));
        Read count = Read.of(Selection.count(Query.tagged("a"))).with(Consistency.ANY);
        Supplier<Append> append = () -> Append.of(Event.of("Noise"));
        List<Supplier<Object>> doors = List.of(
                () -> stream.append(append.get(), PATIENCE).join(),
                () -> stream.read(count, PATIENCE)
                        .handle((result, failure) -> result + " " + failure)
                        .join(),
                () -> unary.append(ToWire.append(append.get())),
                () -> send("POST /v1/count", secret, "{}"),
                () -> send("POST /v1/append", secret, "{'events':[{'type':'Noise'}]}"));

        long beganNanos = System.nanoTime();
        var served = new AtomicInteger();
        for (Supplier<Object> door : doors) {
            var refused = new AtomicInteger();
            await("refusals", () -> {
                (door.get().toString().contains("over its rate of 5") ? refused : served).incrementAndGet();
                return refused.get() == 20;
            });
        }
        assertThat(served.get()).isBetween(rate, (int) (rate + rate * (System.nanoTime() - beganNanos) / 1e9));

        var large =
                new Group(Condition.NONE, Stream.generate(append).limit(1000).toList());
        await(
                "a group of more than the rate",
                () -> stream.append(large, PATIENCE).join().getLast() instanceof AppendResult.Committed);
        assertThat(stream.append(append.get(), PATIENCE).join())
                .isInstanceOfSatisfying(
                        AppendResult.Refused.class,
                        refused -> assertThat(refused.retryAfter()).isGreaterThan(Duration.ofMinutes(1)));
        assertThat(stream.status(PATIENCE).join().ready()).isTrue();
        assertThat(statusOf("GET /v1/status", secret)).isEqualTo(200);
        committed(at(first()).settle(sale("A1", "ada")));
    }

    @Test
    void theRightToSetRulesIsNoRightOverTheCluster() {
        startSecure(1);
        String rules = secrets().secret(Grant.RULES);

        assertThat(send("PUT /v1/rules/six", rules, "{'tagPrefix':'fan:','taken':['SeatSold'],'atMost':6}"))
                .contains("position");
        assertThat(statusOf("DELETE /v1/rules/six", secrets().secret(Grant.APPEND)))
                .isEqualTo(403);
        assertThat(statusOf("POST /v1/admin/remove-voter", rules)).isEqualTo(403);
        assertThat(statusOf("DELETE /v1/rules/six", secrets().secret(Grant.ADMIN)))
                .isEqualTo(200);
    }

    @Test
    void aWorkersConfirmationsSpendNoneOfItsRate() {
        startSecure(1);
        String secret = addToken("mailer", "append", "--rate", "1");
        client().consumers().put(ConsumerDefinition.of("mail", Query.ALL));
        var unary = ConsumersGrpc.newBlockingStub(channel(secret));
        var request = ConsumersWire.ConfirmRequest.newBuilder()
                .setConsumer("mail")
                .addReceipts("1-1")
                .build();

        for (int i = 0; i < 10; i++) {
            assertThat(unary.withDeadlineAfter(PATIENCE).confirm(request).getStaleList())
                    .containsExactly("1-1");
            assertThat(send("POST /v1/consumers/mail/confirm?timeoutMillis=60000", secret, "{'receipts':['1-1']}"))
                    .contains("stale");
        }
    }

    @Test
    void aFloodGetsItsRateAndEachRefusalAppendsNothing() {
        startSecure(1);
        String secret = addToken("greedy", "append", "--rate", "500");
        List<NodeHandle> connections =
                Stream.generate(() -> handle(first(), secret)).limit(4).toList();
        long beganNanos = System.nanoTime();
        long committed = 0;
        long refused = 0;
        while (committed < 1500 || refused < 20_000) {
            var sent = IntStream.range(0, 2000)
                    .mapToObj(i -> connections.get(i % 4).append(Append.of(Event.of("Noise")), PATIENCE))
                    .toList();
            committed(at(first()).settle(sale("A" + (committed + refused), "ada")));
            for (var answer : sent) {
                assertThat(answer.join()).isInstanceOfAny(AppendResult.Committed.class, AppendResult.Refused.class);
                if (answer.join() instanceof AppendResult.Committed) committed++;
                else refused++;
            }
            assertThat(committed).isLessThanOrEqualTo(500 + (System.nanoTime() - beganNanos) / 2_000_000);
        }

        assertThat(client().count(Query.ofTypes("Noise"))).isEqualTo(committed);
    }

    @Test
    void theConsoleShowsTheWriterAndSaysWhatAScopeForbids() {
        Browser browser = closedAfterwards(new Browser());
        startSecure(1);
        committed(client().append(sale("A1", "ada")));
        String secret = addToken("support", "read", "--read-types", "SeatSold");
        String events = "https://" + first().spec().http() + "/#/events";
        browser.open(events);
        browser.awaitText("#health", "needs a token");
        browser.enter("#token", secret);
        browser.awaitText("#health", "healthy");
        browser.awaitText("#found", "reads only SeatSold");

        browser.open(events + "?query=type%3DSeatSold");
        browser.awaitText("#events summary", "no data");
        browser.click("#events summary");
        browser.awaitTexts("#events dd", "admin");
    }

    private String addEverywhere(String name, String... options) {
        String secret = addToken(name, "append", options);
        await(
                "every node",
                () -> cluster.nodes().stream().allMatch(node -> node.output().contains(" " + name + " (append")));
        return secret;
    }

    private NodeHandle handle(LocalNode node, String secret) {
        return closedAfterwards(NodeHandle.open(
                closedAfterwards(ClientRuntime.start(1)), node.spec().grpc(), showing(secret)));
    }

    private String send(String route, String secret, String body) {
        return https(route, secret, body.replace('\'', '"'), HttpResponse.BodyHandlers.ofString())
                .body();
    }
}
