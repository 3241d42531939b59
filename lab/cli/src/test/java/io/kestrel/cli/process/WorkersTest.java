package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.ConsumerClient;
import io.kestrel.client.ConsumerWorker;
import io.kestrel.client.KestrelClient;
import io.kestrel.lab.tools.ClientBuilds;
import io.kestrel.model.Append;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.Event;
import io.kestrel.model.Nack;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The three clients' workers, with handlers that outlast their receipts or fail in odd ways. */
@SuppressWarnings("NullAway.Init")
class WorkersTest extends RealProcessTest {
    private final List<String> effects = new CopyOnWriteArrayList<>();
    private KestrelClient kestrel;
    private ConsumerClient consumers;

    @BeforeEach
    void startANode() {
        start(1);
        kestrel = client();
        consumers = kestrel.consumers();
    }

    @Test
    void ofJava() {
        workThrough("settled", sale -> {
            consumers.ack("settled", List.of(sale.receipt()));
            outlastALaterMessage("settled");
        });
        assertThat(effects).containsExactly("Viewed", "Sold", "Refunded");

        workThrough("delivered-again", sale -> {
            consumers.nack("delivered-again", List.of(sale.receipt()), Nack.UNHANDLED);
            outlastALaterMessage("delivered-again");
        });
        assertThat(effects).containsExactly("Viewed", "Sold", "Sold", "Refunded");

        workThrough("unprintable", _ -> {
            throw new UnprintableException();
        });
        assertThat(consumers.parked("unprintable", Position.START))
                .singleElement()
                .matches(parked -> parked.error().contains("UnprintableException"));
    }

    @Test
    void aJavaHandlerThatHangsIsPassedOver() {
        consumers.put(ConsumerDefinition.of("hung", Query.ALL)
                .ackWithin(Duration.ofSeconds(1))
                .maxAttempts(1000));
        committed(kestrel.append(Append.of(Event.of("Sold"))));

        closedAfterwards(consumers.work("hung", _ -> {
            effects.add("begun");
            await("another attempt", () -> effects.size() > 1);
        }));

        await("another attempt", () -> effects.size() > 1);
    }

    @Test
    void ofPython() throws IOException {
        Toolchain.prepare("python", ClientBuilds::installPython);
        Toolchain.run(
                ClientBuilds.pythonFolder(),
                "env",
                "KESTREL_CONNECT=" + address(),
                ClientBuilds.python(),
                "-m",
                "pytest",
                "-q",
                "--tb=short",
                "-p",
                "no:cacheprovider",
                "tests/check_workers.py");
    }

    @Test
    void ofTypeScript() throws IOException {
        Toolchain.prepare("typescript", ClientBuilds::installTypeScript);
        ClientBuilds.buildTypeScript();
        Toolchain.run(ClientBuilds.typeScriptFolder(), "node", "build/test/check-workers.js", address());
    }

    private String address() {
        return cluster.nodes().getFirst().spec().grpc();
    }

    /** Works until it has handled a sale and then its refund. */
    private void workThrough(String name, ConsumerWorker.Handler onFirst) {
        effects.clear();
        consumers.put(ConsumerDefinition.of(name, Query.tagged(name))
                .orderBy("fan:")
                .maxAttempts(1)
                .ackWithin(Duration.ofHours(1)));
        for (String type : List.of("Sold", "Refunded"))
            committed(kestrel.append(Append.of(Event.of(type, name, "fan:ada"))));
        var isFirst = new AtomicBoolean(true);
        ConsumerWorker worker = closedAfterwards(consumers.work(name, message -> {
            if (isFirst.getAndSet(false)) onFirst.handle(message);
            effects.add(message.events().getFirst().event().type());
        }));
        await("the refund", () -> effects.contains("Refunded"));
        worker.close();
    }

    private void outlastALaterMessage(String name) throws InterruptedException {
        committed(kestrel.append(Append.of(Event.of("Viewed", name, "fan:bob"))));
        await("the later message", () -> effects.contains("Viewed"));
        // Longer than a worker holds a message whose key is busy.
        Thread.sleep(500);
    }

    @SuppressWarnings("serial")
    private static final class UnprintableException extends Exception {
        @Override
        public String getMessage() {
            throw new IllegalStateException("it has no text");
        }
    }
}
