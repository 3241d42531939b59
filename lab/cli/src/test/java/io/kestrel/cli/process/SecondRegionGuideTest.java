package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.credentials.Secrets;
import io.kestrel.cli.local.Folders;
import io.kestrel.cli.local.Processes;
import io.kestrel.cli.process.Terminal.Job;
import io.kestrel.client.ClientRuntime;
import io.kestrel.client.KestrelClient;
import io.kestrel.client.NodeHandle;
import io.kestrel.client.Subscription;
import io.kestrel.gateway.access.Grant;
import io.kestrel.model.Ancestor;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** The drill as the guide has it, with TLS, while buyers race for seats. */
@SuppressWarnings("NullAway.Init")
class SecondRegionGuideTest extends RealProcessTest {
    private static final String READY = "is ready, at position";

    private final Guide guide = new Guide("docs/second-region.md");
    private final Map<Append, Committed> sold = new ConcurrentHashMap<>();
    private Terminal terminal;

    @Test
    void everyAcknowledgedSaleIsKeptOrCanBeExportedAndNoKeptSeatIsSoldAgain() throws IOException {
        terminal = closedAfterwards(new Terminal(dir));
        terminal.run("kestrel certs --cluster tickets --voter n1=10.0.0.1 n2=10.0.0.2 n3=10.0.0.3");
        terminal.run(guide.take("kestrel certs --cluster tickets --replica"));
        Folders.copy(dir.resolve("secrets"), Files.createDirectories(dir.resolve("etc/kestrel")));
        terminal.run("mkdir -p /backups/tickets /backups/tickets-2");
        terminal.export("KESTREL_CA", "secrets/ca.pem");
        terminal.export("KESTREL_TOKEN_FILE", "secrets/admin.token");
        List<Job> voters =
                startThree("n", new Guide("docs/operations.md").block("id ") + "\narchive = /backups/tickets\n");
        init("kestrel init --connect 10.0.0.1:50051");
        List<Job> replicas = startThree("r", guide.block("id "));
        replicas.forEach(replica -> replica.awaitSaying(READY));

        Instant lostAt = Instant.now();
        long replicated = sellUntilTheRegionIsLost(voters, replicas);

        String promotion = guide.take("kestrel promote --data").replaceFirst("--lost-at \\S+", "--lost-at " + lostAt);
        replicas.forEach(Job::stop);
        for (String id : List.of("r1", "r2", "r3")) terminal.run(onMachine(id, promotion));
        terminal.run(guide.take("kestrel certs --cluster tickets --voter"));
        Folders.copy(dir.resolve("secrets"), dir.resolve("etc/kestrel"));
        String kept = guide.block("id ").replaceAll("(?m)^ *(replica-of|archive) .*\n", "");
        List<Job> founders = startThree("r", kept + guide.block("voters "));
        init(guide.take("kestrel init"));

        KestrelClient buyer = clientOfRegion(1);
        List<StoredEvent> log =
                buyer.read(Read.of(Selection.events(Query.ALL))).first().events();
        Ancestor parent = buyer.status().ancestors().getFirst();
        Position fork = parent.fork().position();
        assertThat(fork.value()).isEqualTo(log.size()).isGreaterThanOrEqualTo(replicated);
        var exported = new StringBuilder();
        for (String id : List.of("n1", "n2", "n3"))
            exported.append(
                    terminal.run(onMachine(id, guide.take("kestrel salvage").replace("1200", fork.toString()))));
        assertThat(sold.values())
                .as("some are lost")
                .anyMatch(sale -> sale.first().isAfter(fork));
        sold.forEach((append, sale) -> {
            if (sale.first().isAfter(fork)) {
                assertThat(exported).contains('"' + append.key() + '"');
                return;
            }
            assertThat(log.get((int) sale.first().value() - 1).event())
                    .isEqualTo(append.events().getFirst());
            assertThat(committed(buyer.append(append)).first()).isEqualTo(sale.first());
        });
        for (StoredEvent stored : log)
            assertThat(buyer.append(sale(stored.tagValue("seat:"), "late"))).isInstanceOf(AppendResult.Conflict.class);

        assertThat(committed(buyer.append(sale("new", "bo"))).first().value()).isEqualTo(fork.value() + 1);
        Subscription view = buyer.subscribe(Query.ALL, fork, parent.history());
        await("the reader to carry on", () -> !view.next().events().isEmpty());

        // Most of the log that it fetches names voters of which it knows nothing.
        founders.getFirst().stop();
        Folders.delete(dir.resolve("var/lib/kestrel/r1"));
        terminal.start("kestrel node --config r1.conf").awaitSaying(READY);
        assertThat(guide.notTaken()).isEmpty();
    }

    /** The replicas drop out one by one, and then the voters die. Returns a position that a replica has served. */
    private long sellUntilTheRegionIsLost(List<Job> voters, List<Job> replicas) throws IOException {
        KestrelClient client = clientOfRegion(0).withTimeout(BRIEFLY);
        var attempts = new AtomicLong();
        var selling = new AtomicBoolean(true);
        try (var buyers = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int i = 0; i < 8; i++) {
                buyers.execute(() -> {
                    while (selling.get()) {
                        long attempt = attempts.getAndIncrement();
                        Append append = sale(Long.toString(attempt / 2), Long.toString(attempt))
                                .withKey("order-" + attempt);
                        if (client.append(append) instanceof Committed sale) sold.put(append, sale);
                    }
                });
            }
            try {
                long replicated = 0;
                for (int i = 0; i < 3; i++) {
                    awaitMoreSales();
                    replicated = headAt("10.0.1." + (i + 1) + ":50051");
                    replicas.get(i).stop();
                }
                awaitMoreSales();
                // So that the archive lacks the end too, whenever its last upload was.
                Files.move(dir.resolve("backups"), dir.resolve("unreachable"));
                Files.createFile(dir.resolve("backups"));
                awaitMoreSales();
                voters.forEach(voter -> Processes.kill(voter.process()));
                voters.forEach(Job::awaitEnd);
                Files.delete(dir.resolve("backups"));
                Files.move(dir.resolve("unreachable"), dir.resolve("backups"));
                return replicated;
            } finally {
                selling.set(false);
            }
        }
    }

    private long headAt(String address) {
        var credentials = Secrets.openOrCreate(dir.resolve("secrets")).credentials(Grant.ADMIN);
        try (var runtime = ClientRuntime.start(1);
                var node = NodeHandle.open(runtime, terminal.localise(address), credentials)) {
            return node.status(PATIENCE).join().head().value();
        }
    }

    private void awaitMoreSales() {
        int target = sold.size() + 200;
        await("more sales", () -> sold.size() >= target);
    }

    private KestrelClient clientOfRegion(int region) throws IOException {
        String list = CommandRun.of(
                        "status",
                        "--json",
                        "--connect=" + terminal.localise("10.0.%d.1:50051".formatted(region)),
                        "--ca=" + dir.resolve("secrets/ca.pem"),
                        "--token-file=" + dir.resolve("secrets/admin.token"),
                        "--timeout=120")
                .json()
                .get("connect")
                .asText();
        return closedAfterwards(KestrelClient.builder(List.of(list))
                .tls(dir.resolve("secrets/ca.pem"))
                .token(Files.readString(dir.resolve("secrets/admin.token")).strip())
                .timeout(PATIENCE)
                .build());
    }

    /** Each has the settings that a guide shows for the first, with its own name and address. */
    private List<Job> startThree(String prefix, String settingsOfTheFirst) throws IOException {
        List<Job> nodes = new ArrayList<>();
        for (int number = 1; number <= 3; number++) {
            String id = prefix + number;
            String settings = settingsOfTheFirst
                    .replaceAll("(?m)\\b" + prefix + "1$", id)
                    .replaceAll("(?m)(= 10\\.0\\.\\d\\.)1(:\\d+)$", "$1\\" + number + "$2");
            Files.writeString(dir.resolve(id + ".conf"), terminal.localise(onMachine(id, settings)));
            nodes.add(terminal.start(guide.take("kestrel node").replace("FILE", id + ".conf")));
        }
        nodes.forEach(node -> node.awaitSaying("is up"));
        return nodes;
    }

    private void init(String command) {
        await("the founding", () -> {
            CommandRun run = terminal.start(command + " --timeout 120").awaitEnd();
            if (run.exitCode() == ExitCode.UNAVAILABLE) return false;
            if (!run.err().contains("already founded")) run.succeeded();
            return true;
        });
    }

    private static String onMachine(String id, String text) {
        return text.replace("/var/lib/kestrel", "/var/lib/kestrel/" + id);
    }
}
