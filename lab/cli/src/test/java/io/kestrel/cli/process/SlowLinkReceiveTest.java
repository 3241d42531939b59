package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.KestrelClient;
import io.kestrel.lab.tools.ClientBuilds;
import io.kestrel.model.Append;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A client that gave up a receive while its answer was arriving would lose the message for an hour. */
class SlowLinkReceiveTest extends RealProcessTest {
    @Test
    void eachClientWaitsForAMessageThatTakesSecondsToArrive() throws IOException {
        ClientProxy link = closedAfterwards(new ClientProxy());
        start(options(1).customise(link::before));
        String address = link.addressOf(cluster.nodes().getFirst().id());
        KestrelClient kestrel = closedAfterwards(
                KestrelClient.builder(List.of(address)).timeout(PATIENCE).build());
        for (String name : List.of("java", "python", "typescript"))
            kestrel.consumers().put(ConsumerDefinition.of(name, Query.ALL).ackWithin(Duration.ofHours(1)));
        committed(kestrel.append(
                Append.of(Collections.nCopies(3, Event.of("PlanDrawn").withData("x".repeat(800_000))))));

        link.slowDownTo(1_000_000);

        assertThat(kestrel.consumers().receive("java", 1, Duration.ofMinutes(1)))
                .hasSize(1);
        Toolchain.prepare("python", ClientBuilds::installPython);
        Toolchain.run(ClientBuilds.pythonFolder(), ClientBuilds.python(), "-c", """
                import sys
                from kestrel_client import Client
                with Client(sys.argv[1], timeout=120) as kestrel:
                    assert any(kestrel.consumers.receive("python", wait=0.5) for _ in range(120))
                """, address);
        Toolchain.prepare("typescript", ClientBuilds::installTypeScript);
        ClientBuilds.buildTypeScript();
        Toolchain.run(ClientBuilds.typeScriptFolder(), "node", "--input-type=module", "-e", """
                import { Kestrel } from "@kestrel/client";
                const kestrel = new Kestrel(process.argv[1], { timeout: 120000 });
                for (let polls = 0; !(await kestrel.consumers.receive("typescript", { waitMillis: 500 })).length; polls++)
                  if (polls === 120) throw new Error("the message was lost");
                kestrel.close();
                """, address);
    }
}
