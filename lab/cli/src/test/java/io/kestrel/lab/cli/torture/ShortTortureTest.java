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
class ShortTortureTest {
    /** Each run has a new seed. A failure names it, and leaves its evidence in target/torture. */
    @Test
    void aShortRunBreaksNoPromise() {
        var output = new StringWriter();
        var out = new PrintWriter(output);

        int exitCode = Main.run(out, out, "torture", "--minutes", "0.5", "--rate", "200", "--dir", "target/torture");

        assertThat(exitCode).as(output.toString()).isZero();
        assertThat(output.toString())
                .as("the checker was told how much load was offered")
                .contains("errands: started");
    }

    @Test
    void consumersKeepTheirPromisesWhileLeadersComeAndGo() {
        var output = new StringWriter();
        var out = new PrintWriter(output);
        String command =
                "torture --edition v7 --minutes 0.25 --rate 200 --faults kill,leader_isolated,leader_transfer --dir target/torture";

        assertThat(Main.run(out, out, command.split(" "))).as(output.toString()).isZero();
        assertThat(output.toString())
                .containsPattern("appends with a receipt +[1-9]")
                .containsPattern("receipts declined +[1-9]")
                .containsPattern("CONSUMERS_KEEP_ORDER .* held");
    }

    @Test
    void aRunCanUseTlsAndTokens() {
        var output = new StringWriter();
        var out = new PrintWriter(output);
        String command = "torture --secure --minutes 0.05 --rate 200 --faults kill --dir target/torture";

        assertThat(Main.run(out, out, command.split(" "))).as(output.toString()).isZero();
    }
}
