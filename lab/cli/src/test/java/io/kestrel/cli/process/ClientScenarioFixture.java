package io.kestrel.cli.process;

import static io.kestrel.cli.process.RealProcessTest.PATIENCE;

import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import java.io.IOException;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** One cluster for all of a client's scenarios. Each scenario finds it healthy, and has a new runner and tags of its own. */
@Execution(ExecutionMode.CONCURRENT)
@SuppressWarnings("NullAway.Init")
@Tag("slow")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class ClientScenarioFixture {
    /** Clients run side by side, but one client's scenarios take turns on its cluster. */
    @Execution(ExecutionMode.SAME_THREAD)
    @Retention(RetentionPolicy.RUNTIME)
    @Test
    @interface Scenario {}

    ProxiedCluster cluster;
    DrivenClient client;
    String seat;
    String fan;
    String key;
    Query ofSeat;
    Query ofFan;

    @RegisterExtension
    final TestExecutionExceptionHandler showNodes = (test, failure) -> {
        failure.addSuppressed(new AssertionError(cluster.nodes.describe()));
        throw failure;
    };

    private Path dir;
    private int scenario;

    abstract Runner newRunner();

    @BeforeAll
    final void keepFolder(@TempDir Path folder) {
        dir = folder;
    }

    @BeforeEach
    final void begin() {
        // Not before all, since a subclass may yet find that it must be skipped.
        if (cluster == null) cluster = new ProxiedCluster(dir.resolve("cluster"));
        scenario++;
        seat = tag("seat:1");
        fan = tag("fan:ada");
        key = tag("order");
        ofSeat = Query.tagged(seat);
        ofFan = Query.tagged(fan);
        client = new DrivenClient(newRunner());
    }

    @AfterEach
    final void end() {
        client.close();
        cluster.proxy.reset();
        cluster.heal();
    }

    @AfterAll
    final void stopCluster() throws IOException {
        if (cluster != null) cluster.close();
    }

    final String tag(String name) {
        return "s" + scenario + "-" + name;
    }

    /** Returns once the client has had an answer, so that a brief call does not spend its time on connecting. */
    final void connect() {
        client.connect(cluster.addresses()).expect("connected");
        client.buy(tag("seat:first"), tag("fan:first")).expect("accepted");
    }

    final void setRule(Rule rule) {
        try (KestrelClient admin =
                KestrelClient.builder(cluster.addresses()).timeout(PATIENCE).build()) {
            admin.admin().setRule(rule);
        }
    }

    final void connectTo(LocalNode only) {
        client.connect(List.of(cluster.proxy.addressOf(only.id()))).expect("connected");
    }

    final ClusterOptions singleNode() {
        return ClusterOptions.in(dir.resolve(tag("single"))).nodes(1).light();
    }
}
