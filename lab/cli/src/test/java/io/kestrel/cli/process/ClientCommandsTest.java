package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.common.ExitCode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** {@code append}, {@code read}, {@code tail} and {@code status}, as a person or a script uses them. */
class ClientCommandsTest extends RealProcessTest {
    @Test
    void eachAnswerToAnAppendHasItsExitCode() {
        start(1);
        String[] sale = {
            "append", "SeatSold", "--tag", "seat:A1", "--unless", "tag=seat:A1", "--key", "order-1", "--json"
        };

        assertThat(kestrel(sale).succeeded().json().path("first").asLong()).isOne();
        assertThat(kestrel(sale).succeeded().json().path("duplicate").asBoolean())
                .isTrue();
        assertThat(kestrel("append", "SeatSold", "--unless", "type=Other|tag=seat:A1")
                        .endedWith(ExitCode.CONFLICT)
                        .out())
                .contains("event at 1");
        kestrel("append", "SeatSold", "--unless", "tag=seat:A1", "--tolerate", "1")
                .succeeded();
        kestrel("append", "SeatSold", "--unless", "*", "--after", "2").succeeded();
        assertThat(kestrel("append", "SeatSold", "--unless", "*", "--after", "9")
                        .endedWith(ExitCode.INVALID)
                        .out())
                .contains("after");
        kestrel("append", "SeatSold", "--after", "1").endedWith(ExitCode.INVALID);
        kestrel("append", "SeatSold", "--unless", "seat:A1").endedWith(ExitCode.INVALID);

        assertThat(kestrel("read", "--count").succeeded().out()).isEqualToIgnoringNewLines("3");
    }

    @Test
    void readsChooseOrderAndLimitEvents() {
        start(1);
        for (String fan : List.of("ada", "bo", "ada"))
            kestrel("append", "SeatSold", "-t", "fan:" + fan, "-d", "@é\n" + fan)
                    .succeeded();

        assertThat(positions(kestrel("read", "--tag", "fan:ada", "--json"))).containsExactly(1L, 3L);
        assertThat(positions(kestrel("read", "--after", "1", "--before", "3", "--json")))
                .containsExactly(2L);
        CommandRun limited = kestrel("read", "--backwards", "--limit", "2", "--json");
        assertThat(positions(limited)).containsExactly(3L, 2L);
        assertThat(limited.err()).contains("More events");
        assertThat(limited.json().path("data").asText()).isEqualTo("@é\nbo");
        assertThat(kestrel("read").succeeded().out()).hasLineCount(3);
    }

    @Test
    void tailPrintsHistoryAndThenLiveEvents() {
        start(1);
        kestrel("append", "SeatSold").succeeded();

        var tail = CompletableFuture.supplyAsync(
                () -> kestrel("tail", "--type", "SeatSold", "--limit", "2", "--json"), Thread::startVirtualThread);
        kestrel("append", "PageViewed").succeeded();
        kestrel("append", "SeatSold").succeeded();

        assertThat(positions(tail.join())).containsExactly(1L, 3L);
    }

    @Test
    void statusFindsTheWholeClusterFromOneAddress() {
        start(3);
        cluster.node("n1")
                .await(
                        "told of the others",
                        status -> status.members().stream()
                                .noneMatch(member -> member.grpcAddress().isEmpty()));

        CommandRun status = CommandRun.of(
                        "status",
                        "--json",
                        "--connect",
                        cluster.node("n1").spec().grpc())
                .succeeded();

        assertThat(status.json().path("nodes").findValuesAsText("node")).containsExactlyInAnyOrder("n1", "n2", "n3");
    }

    @Test
    void withNoClusterEveryCommandSaysSo() {
        for (String command : List.of("status", "read", "tail", "init")) {
            assertThat(CommandRun.of(command, "--connect", "127.0.0.1:1", "--timeout", "0.5")
                            .endedWith(ExitCode.UNAVAILABLE)
                            .err())
                    .contains("127.0.0.1:1");
        }
    }

    private static List<Long> positions(CommandRun run) {
        return run.succeeded().jsonLines().stream()
                .map(event -> event.path("position").asLong())
                .toList();
    }
}
