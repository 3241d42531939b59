package io.kestrel.lab.cli.torture;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated("it holds answers to their deadlines, which other tests' nodes would make a matter of luck")
@Tag("slow")
class PromotionTortureTest {
    @Test
    void replicasThatArePromotedUnderLoadKeepAllThatTheyServed() {
        String command =
                "torture --minutes 0.05 --rate 100 --replicas 2 --faults leader_transfer,promotion --dir target/torture";

        assertThat(FaultRun.assertPasses(command)).contains("faults that hit: promotion");
    }
}
