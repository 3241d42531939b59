package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Consistency;
import io.kestrel.model.Event;
import io.kestrel.model.FollowUp;
import io.kestrel.model.Group;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Machines come back from a reboot with clocks that are an hour ahead. */
@EnabledOnOs(OS.LINUX)
class ClockStepDuringRebootTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneVoterThatHasMeasuredTheOutageOutweighsTheOthers(boolean itsProcessRestarts) {
        try (var nodes = new WholeNodes(directory)) {
            rebootAnHourAhead(nodes, List.of("n1", "n2"), () -> {
                if (!itsProcessRestarts) return;

                nodes.stop("n3");
                nodes.start("n3");
            });

            assertThat(isASaleOnTime(nodes)).isTrue();
            await(() ->
                    String.valueOf(nodes.status("n1").details().get("warnings")).contains("confirm-clock"));
        }
    }

    /** As after an upgrade, or on new disks. */
    @Test
    void alsoIfTheyHaveNoNoteAndItHasDrifted() throws IOException {
        try (var nodes = new WholeNodes(directory)) {
            nodes.clockErrors.put("n3", Duration.ofSeconds(2));
            nodes.found();
            nodes.sellThrough("n3", "seat:A1");
            await(() -> ClockNote.in(nodes.disk("n3")).agreed());
            for (String id : List.of("n1", "n2")) {
                nodes.stop(id);
                Files.delete(nodes.disk(id).resolve("clock"));
                nodes.clockErrors.put(id, Duration.ofHours(1));
            }

            List.of("n1", "n2").forEach(nodes::start);

            await(() ->
                    String.valueOf(nodes.status("n1").details().get("warnings")).contains("confirm-clock"));
            assertThat(isASaleOnTime(nodes)).isTrue();
        }
    }

    @Test
    void alsoIfTheyRestartAgainBeforeTheyHearIt() {
        try (var nodes = new WholeNodes(directory)) {
            rebootAnHourAhead(nodes, List.of("n1", "n2"), () -> nodes.stop("n3"));
            List.of("n1", "n2").forEach(nodes::stop);

            List.of("n3", "n1", "n2").forEach(nodes::start);

            await(() ->
                    String.valueOf(nodes.status("n1").details().get("warnings")).contains("confirm-clock"));
            assertThat(isASaleOnTime(nodes)).isTrue();
        }
    }

    @Test
    void timeThatNoMachineMeasuredDoesNotCountTowardsAHoldUnderAnyLaterLeader() {
        try (var nodes = new WholeNodes(directory)) {
            nodes.found();
            hold(nodes, "seat:A1", Duration.ofMinutes(30));
            WholeNodes.VOTERS.forEach(nodes::stop);
            for (String id : WholeNodes.VOTERS) {
                nodes.clockErrors.put(id, Duration.ofHours(1));
                startAfterAReboot(nodes, id);
            }

            hold(nodes, "seat:A2", Duration.ofMillis(1));
            await(() -> released(nodes).contains("seat:A2"));
            WholeNodes.VOTERS.forEach(nodes::stop);
            WholeNodes.VOTERS.forEach(nodes::start);
            hold(nodes, "seat:A3", Duration.ofMillis(1));
            await(() -> released(nodes).contains("seat:A3"));

            assertThat(released(nodes)).doesNotContain("seat:A1");
            await(() -> {
                nodes.letPass(Duration.ofMinutes(30));
                return released(nodes).contains("seat:A1");
            });
        }
    }

    private static void hold(WholeNodes nodes, String seat, Duration time) {
        Group hold = Group.of(Append.of(Event.of("Held", seat))
                .followedBy(FollowUp.after(time, Event.of("Released", seat)))
                .withKey(seat));
        await(() -> nodes.node("n3")
                        .store()
                        .append(hold, ScriptedNode.caller())
                        .join()
                        .getFirst()
                instanceof AppendResult.Committed);
    }

    private static List<String> released(WholeNodes nodes) {
        return nodes.node("n3")
                .store()
                .read(new Read(List.of(Selection.events(Query.ALL)), Consistency.ANY), ScriptedNode.caller())
                .thenApply(result -> result.first().events().stream()
                        .filter(stored -> stored.event().type().equals("Released"))
                        .flatMap(stored -> stored.event().tags().stream())
                        .toList())
                .exceptionally(_ -> List.of())
                .join();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneThatBootsSlowAndIsCorrectedBeforeTheOthersStartSetsNobodyBack(boolean itsProcessRestarts)
            throws IOException {
        try (var nodes = new WholeNodes(directory)) {
            nodes.found();
            WholeNodes.VOTERS.forEach(nodes::stop);
            for (String id : WholeNodes.VOTERS) Files.delete(nodes.disk(id).resolve("clock"));
            nodes.clockErrors.put("n3", Duration.ofHours(-1));
            nodes.start("n3");
            if (itsProcessRestarts) {
                nodes.stop("n3");
                nodes.start("n3");
            }
            nodes.clockErrors.clear();
            Instant corrected = Instant.now();

            List.of("n1", "n2").forEach(nodes::start);

            nodes.sellThrough("n3", "seat:A1");
            assertThat(timeOfASecondSale(nodes)).isAfter(corrected.minusSeconds(60));
        }
    }

    @Test
    void norDoesOneThatWasAlwaysSlow() {
        try (var nodes = new WholeNodes(directory)) {
            nodes.clockErrors.put("n3", Duration.ofHours(-1));
            nodes.found();
            List.of("n1", "n3").forEach(nodes::stop);
            nodes.start("n3");
            await(() -> nodes.status("n3").ready());

            startAfterAReboot(nodes, "n1");

            await(() ->
                    String.valueOf(nodes.status("n3").details().get("warnings")).contains("behind the other voters'"));
            Instant outvoted = Instant.now();
            nodes.sellThrough("n3", "seat:A1");
            await(() -> !String.valueOf(nodes.status(nodes.leader()).details().get("warnings"))
                    .contains("ahead of"));
            assertThat(timeOfASecondSale(nodes)).isAfter(outvoted.minusSeconds(60));
        }
    }

    private static void rebootAnHourAhead(WholeNodes nodes, List<String> ids, Runnable meanwhile) {
        nodes.found();
        nodes.sellThrough("n3", "seat:A1");
        await(() -> ClockNote.in(nodes.disk("n3")).agreed());
        ids.forEach(nodes::stop);
        meanwhile.run();
        for (String id : ids) {
            nodes.clockErrors.put(id, Duration.ofHours(1));
            startAfterAReboot(nodes, id);
        }
    }

    private static void startAfterAReboot(WholeNodes nodes, String id) {
        ClockNote.ofAnEarlierBoot(nodes.disk(id), System.currentTimeMillis());
        nodes.start(id);
    }

    private static boolean isASaleOnTime(WholeNodes nodes) {
        return timeOfASecondSale(nodes).isBefore(Instant.now().plusSeconds(60));
    }

    private static Instant timeOfASecondSale(WholeNodes nodes) {
        nodes.sellThrough("n3", "seat:A2");
        await(() -> nodes.status("n3").head().value() == 2);
        return Instant.ofEpochMilli(nodes.node("n3").state().applied().head().timestampMillis());
    }
}
