package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.common.ExitCode;
import io.kestrel.model.Rule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An export that was killed, or of which a piece was mislaid, does not pass for a whole one. */
class BrokenOffExportTest extends RealProcessTest {
    @Test
    void whereverItEnds() throws IOException {
        assertThatOnlyTheWholeImports(aHistory());
    }

    @Test
    void alsoBehindTheGuidesFilter() throws IOException {
        Path whole = Files.write(dir.resolve("whole"), aHistory());
        String filter = Files.readAllLines(Path.of("../../docs/importing.md")).stream()
                .filter(line -> line.startsWith("    sed "))
                .findFirst()
                .orElseThrow();
        List<String> filtered;
        try (var output = new ProcessBuilder("sh", "-c", filter)
                .redirectInput(whole.toFile())
                .start()
                .inputReader()) {
            filtered = output.lines().toList();
        }

        assertThat(Files.readAllLines(whole).getLast()).startsWith("{\"row\"");
        assertThat(filtered).noneMatch(line -> line.contains("\"row\"")).anyMatch(line -> line.contains("ruleSet"));
        assertThatOnlyTheWholeImports(filtered);
    }

    @Test
    void evenBeforeItsFirstLine() throws IOException {
        start(1);
        committed(client().append(sale("A1", "ada")));
        importing(export()).succeeded();

        assertThat(importing(List.of(), "--expect", "1")
                        .endedWith(ExitCode.FAILED)
                        .err())
                .contains("is empty");
        importing(List.of("{\"after\":1}")).succeeded();
        String killed = Files.createFile(dir.resolve("killed")).toString();
        assertThat(importing(export(), killed, "--expect", "1")
                        .endedWith(ExitCode.FAILED)
                        .err())
                .contains("killed is empty");
    }

    @Test
    void aPieceWithOnlyRecordsIsMissedByTheNextRun() throws IOException {
        List<String> lines = aHistory();
        assertThat(lines.get(4)).contains("seat:A3");
        importing(lines.subList(0, 1), "--expect", "1").succeeded();
        importing(lines.subList(1, 2)).endedWith(ExitCode.FAILED);

        assertThat(importing(lines.subList(4, lines.size()))
                        .endedWith(ExitCode.INVALID)
                        .err())
                .contains("a record is missing after position 2");
        importing(List.of("{\"after\":2}")).endedWith(ExitCode.FAILED);
        importing(lines.subList(2, lines.size())).succeeded();
    }

    @Test
    void alsoIfTheRunBeforeEndedOnAWholeExport() throws IOException {
        List<String> lines = aHistory();
        String end = lines.get(1).replace("\"more\":true", "\"moreEvents\":false");
        importing(List.of(lines.getFirst(), end)).succeeded();

        assertThat(importing(lines.subList(4, lines.size()))
                        .endedWith(ExitCode.INVALID)
                        .err())
                .contains("after position 2. A line is missing");
        importing(lines.subList(2, lines.size())).succeeded();
    }

    @Test
    void orIfItWasTheFirst() throws IOException {
        start(1);
        client().admin().setRule(Rule.onPrefix("one-a-seat", "seat:", 1, "SeatSold"));
        committed(client().append(sale("A1", "ada")));
        List<String> lines = export();

        assertThat(importing(List.of(lines.getLast()))
                        .endedWith(ExitCode.INVALID)
                        .err())
                .contains("after position 0. A line is missing");
        assertThat(importing(lines).succeeded().err()).contains("Rules in force: 1.");
    }

    /** What is left is a whole source, as another store's exporter would write it. */
    @Test
    void oneOfThePreviousRelease() throws IOException {
        List<String> lines = List.of("""
                {"position":1,"timestamp":"2024-05-17T09:30:00.250Z","type":"SeatSold","tags":["seat:A1"],"key":"a"}\
                """, """
                {"position":2,"timestamp":"2024-05-17T09:30:00.251Z","type":"SeatSold","tags":["seat:A2"],"key":"b"}\
                """);
        assertThat(importing(lines.subList(0, 1)).succeeded().out()).contains("no cluster is founded on it");

        importing(lines.subList(0, 1), "--expect", "2").endedWith(ExitCode.FAILED);
        assertThat(importing(lines, "--expect", "2", "--no-rules").succeeded().out())
                .contains("kestrel init");
    }

    private void assertThatOnlyTheWholeImports(List<String> lines) throws IOException {
        for (int kept = 0; kept < lines.size(); kept++)
            importing(lines.subList(0, kept)).endedWith(ExitCode.FAILED);
        assertThat(importing(lines).succeeded().err()).contains("Rules in force: 1.");
        assertThat(importing(lines).succeeded().err()).contains("Rules in force: 1.");
    }

    private List<String> aHistory() {
        start(1);
        committed(client().append(sale("A1", "ada")));
        committed(client().append(sale("A2", "ada")));
        client().admin().setRule(Rule.onPrefix("one-a-seat", "seat:", 1, "SeatSold"));
        committed(client().append(sale("A3", "ada")));
        kestrel("consumer", "create", "mail").succeeded();
        return export();
    }

    private List<String> export() {
        return kestrel("read", "--export").succeeded().out().lines().toList();
    }

    private CommandRun importing(List<String> lines, String... options) throws IOException {
        Path file = Files.write(dir.resolve("lines"), lines);
        List<String> arguments = new ArrayList<>(
                List.of("import", file.toString(), "--data", dir.resolve("data").toString()));
        arguments.addAll(List.of(options));
        return CommandRun.of(arguments.toArray(String[]::new));
    }
}
