package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.common.ExitCode;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.repair.LogSalvage;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A restore stops between batches, so an import must keep events in one batch with the records that they committed with. */
class JoinedLinesTest {
    private static final int TICKETS = 20;

    @TempDir
    Path dir;

    @Test
    void eventsStayWithTheirAcknowledgementsHoweverManyRunsBringThem() throws IOException {
        String lines = linesOf(logOfTickets());
        String hash = importInto("whole", lines).succeeded().json().path("hash").asText();

        List<Batch> batches = new ArrayList<>();
        LogSalvage.read(dir.resolve("whole/log"), 0, batches::add);
        assertThat(batches)
                .filteredOn(batch -> batch.lastPosition() > 1)
                .first()
                .satisfies(batch -> {
                    assertThat(batch.eventCount()).isEqualTo(TICKETS);
                    assertThat(batch.controlRecords()).hasSize(2);
                });
        assertThat(linesOf(dir.resolve("whole"))).isEqualTo(lines);

        for (int count : new int[] {3, 15, TICKETS + 1, TICKETS + 2})
            importInto("parts", lines.lines().limit(count).collect(Collectors.joining("\n")))
                    .endedWith(ExitCode.FAILED);
        assertThat(importInto("parts", lines).succeeded().json().path("hash").asText())
                .isEqualTo(hash);
    }

    private Path logOfTickets() throws IOException {
        Path folder = Files.createDirectory(dir.resolve("source"));
        List<EncodedAppend> tickets = IntStream.range(0, TICKETS)
                .mapToObj(number -> EncodedAppend.of(
                        "ticket-" + number, List.of(Event.of("TicketIssued").withData(Data.wrap(new byte[10_000])))))
                .toList();
        try (var log = SegmentLog.open(folder.resolve("log"), LogOptions.tiny())) {
            add(log, List.of(EncodedAppend.of("order", List.of(Event.of("SeatSold")))));
            add(log, tickets, row("first"), row("second"));
            add(log, List.of(), row("third"));
        }
        return folder;
    }

    private static ControlRecord row(String name) {
        return new ControlRecord.RowSet(("c" + name).getBytes(StandardCharsets.UTF_8), new byte[] {1});
    }

    private static void add(SegmentLog log, List<EncodedAppend> appends, ControlRecord... records) {
        long index = log.lastIndex() + 1;
        Batch batch = Batch.seal(log.head(), 1, index, appends, List.of(records));
        log.append(List.of(new LogEntry(index, 1, LogEntry.Kind.BATCH, batch.bytes())));
    }

    private static String linesOf(Path folder) {
        return CommandRun.of("salvage", folder.toString()).succeeded().out();
    }

    private CommandRun importInto(String folder, String lines) throws IOException {
        Path file = Files.writeString(dir.resolve("lines"), lines);
        return CommandRun.of(
                "import",
                file.toString(),
                "--json",
                "--data",
                dir.resolve(folder).toString());
    }
}
