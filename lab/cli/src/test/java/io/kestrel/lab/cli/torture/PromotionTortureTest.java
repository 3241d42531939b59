package io.kestrel.lab.cli.torture;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.Main;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated("it holds answers to their deadlines, which other tests' nodes would make a matter of luck")
@Tag("slow")
class PromotionTortureTest {
    @Test
    void replicasThatArePromotedUnderLoadKeepAllThatTheyServed() {
        var output = new StringWriter();
        var out = new PrintWriter(output);
        String command =
                "torture --edition v7 --minutes 0.05 --rate 100 --replicas 2 --faults leader_transfer,promotion --dir target/torture";

        assertThat(Main.run(out, out, command.split(" "))).as(output.toString()).isZero();
        assertThat(output.toString()).contains("faults that hit: promotion");
    }
}
