package io.kestrel.lab.cli.torture;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated("it holds answers to their deadlines, which other tests' nodes would make a matter of luck")
@Tag("slow")
class ShortTortureTest {
    /** Each run has a new seed. A failure names it, and leaves its evidence in target/torture. */
    @Test
    void aShortRunBreaksNoPromise() {
        String command = "torture --minutes 0.5 --rate 200 --dir target/torture";

        assertThat(FaultRun.assertPasses(command))
                .as("the checker was told how much load was offered")
                .contains("errands: started");
    }

    @Test
    void consumersKeepTheirPromisesWhileLeadersComeAndGo() {
        String command =
                "torture --minutes 0.25 --rate 200 --faults kill,leader_isolated,leader_transfer --dir target/torture";

        assertThat(FaultRun.assertPasses(command))
                .containsPattern("appends with a receipt +[1-9]")
                .containsPattern("receipts declined +[1-9]")
                .containsPattern("CONSUMERS_KEEP_ORDER .* held");
    }

    @Test
    void aRunCanUseTlsAndTokens() {
        String command = "torture --secure --minutes 0.05 --rate 200 --faults kill --dir target/torture";

        FaultRun.assertPasses(command);
    }
}
