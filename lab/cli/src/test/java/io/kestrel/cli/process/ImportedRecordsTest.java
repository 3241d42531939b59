package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.cli.common.ExitCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The lines of an import that are no events. They are written here with single quotes. */
@Tag("slow")
@SuppressWarnings("NullAway.Init")
class ImportedRecordsTest {
    private static final String SEATS = "{'name':'seats','tagPrefix':'seat:','taken':['Sold'],'atMost':1}";
    private static final String FANS = "{'name':'fans','tagPrefix':'fan:','taken':['Sold'],'atMost':6}";
    private static final String SET = "{'ruleSet':" + SEATS + ",'after':1,'number':1}\n";
    private static final String REMOVED = "{'ruleRemoved':'seats','after':1,'number':2}\n";

    @TempDir
    Path dir;

    @Test
    void anOlderFileTakesNothingBack() throws IOException {
        String newest = SET + REMOVED + SET.replace("'number':1", "'number':3");
        imported(event(1) + SET);
        imported(SET + REMOVED);
        JsonNode hash = imported(newest).get("hash");

        assertThat(run(SET + REMOVED).endedWith(ExitCode.FAILED).err()).contains("more were imported there");
        assertThat(imported("{'after':1}").get("rules").asInt()).isEqualTo(1);
        assertThat(imported(event(1) + SET + SET + REMOVED + newest).get("hash"))
                .isEqualTo(hash);

        imported(event(2));
        assertThat(run(newest).endedWith(ExitCode.FAILED).err()).contains("an earlier run took more");
    }

    @Test
    void aListOfRulesWithNoPlaceUndoesNoEarlierRun() throws IOException {
        String monday = "{'rules':[" + FANS + "]}\n";
        String tuesday = "{'rules':[" + FANS + "," + SEATS + "]}\n";
        imported(event(1) + monday);
        imported(monday);
        assertThat(imported(tuesday).get("rules").asInt()).isEqualTo(2);

        assertThat(refusal(monday)).contains("--after 1");
        assertThat(run(monday, "--after", "1").succeeded().json().get("rules").asInt())
                .isEqualTo(1);
        assertThat(refusal(tuesday)).contains("would undo a change");
    }

    @Test
    void ofTwoExportsThatEndAtOneEventNeitherUndoesTheOthersRulesUnasked() throws IOException {
        String monday = "{'rules':[" + FANS + "]}\n";
        String tuesday = "{'rules':[" + FANS + "," + SEATS + "]}\n";
        imported(event(1) + monday);
        imported(event(1) + tuesday);

        assertThat(run(event(1) + monday).endedWith(ExitCode.FAILED).err()).contains("--after 1");

        assertThat(imported(event(1) + monday + tuesday).get("rules").asInt()).isEqualTo(2);
        assertThat(imported(event(1) + monday + event(2)).get("rules").asInt()).isEqualTo(1);
    }

    @Test
    void aFieldThatIsNullIsAbsent() throws IOException {
        imported(event(1) + "{'rules':[" + SEATS + "]}");

        assertThat(refusal("{'rules':null}")).contains("line 1");
        JsonNode result = imported(event(2).replace("{", "{'rules':null,'followUpEnded':null,"));

        assertThat(result.get("head").asInt()).isEqualTo(2);
        assertThat(result.get("rules").asInt()).isEqualTo(1);
    }

    @Test
    void aSourceThatBreaksOffAfterItsLastEventIsRefused() throws IOException {
        String announcing = event(1).replace("}", ",'more':true}");

        assertThat(run(announcing, "--expect", "1").endedWith(ExitCode.FAILED).err())
                .contains("a record is missing");
        assertThat(refusal(announcing + event(2))).contains("a record is missing");
        assertThat(refusal(announcing + REMOVED)).contains("A line is missing");
        imported(announcing + SET);
    }

    @Test
    void onlyTheLastRunCanShowThatTheSourceHasEnded() throws IOException {
        String marked = event(1).replace("}", ",'moreEvents':false}");

        assertThat(ends(marked)).isTrue();
        assertThat(ends(marked + event(2))).isFalse();
        assertThat(ends(event(2), "--expect", "2")).isFalse();
        assertThat(ends(event(2), "--no-rules")).isFalse();
        assertThat(ends(event(2), "--expect", "2", "--keep-rules")).isTrue();
        assertThat(ends(event(2))).isFalse();
    }

    @Test
    void statedRulesReplaceTheSourcesAndTheRunCanBeRepeated() throws IOException {
        String rules = Files.writeString(dir.resolve("rules"), (FANS + "\n" + SEATS).replace('\'', '"'))
                .toString();

        JsonNode first = run(event(1) + SET, "--rules", rules).succeeded().json();

        assertThat(first.get("rules").asInt()).isEqualTo(2);
        assertThat(run(event(1) + SET, "--rules", rules).succeeded().json().get("hash"))
                .isEqualTo(first.get("hash"));
        assertThat(run(event(1) + SET, "--no-rules")
                        .succeeded()
                        .json()
                        .get("rules")
                        .asInt())
                .isZero();
    }

    private boolean ends(String lines, String... options) throws IOException {
        return run(lines, options).succeeded().json().get("ended").asBoolean();
    }

    @Test
    void anOverlapIsCompared() throws IOException {
        imported(event(1) + SET + event(2));

        assertThat(refusal(SET.replace("Sold", "Held") + event(2))).contains("differs from number 1");
        assertThat(refusal(SET + REMOVED + event(2))).contains("an earlier run went on without it");
        imported(SET.replace(",'number':1", "") + event(2));
    }

    /** There are enough to fill batches of no event, and to reach the index. */
    @Test
    void aKeyIsCommittedOrClosedOnce() throws IOException {
        String closed = IntStream.rangeClosed(1, 20_000)
                .mapToObj(number -> closing("k" + number, number))
                .collect(Collectors.joining());
        assertThat(refusal(event(1) + closed + closing("k1", 20_001))).contains("line 20002", "already closed");

        for (String key : List.of("k1", "k10000", "k20000"))
            assertThat(refusal(event(2).replace("order-2", key))).contains("already closed");
        assertThat(refusal(closing("order-1", 20_001))).contains("already used at position 1");
        assertThat(imported(closed + event(2)).get("closedKeys").asInt()).isEqualTo(20_000);
        assertThatTheIndexPassesItsCheck();
    }

    @Test
    void anIndexThatHasARulePassesItsCheck() throws IOException {
        imported(event(1) + SET + event(2));

        assertThatTheIndexPassesItsCheck();
    }

    private void assertThatTheIndexPassesItsCheck() {
        assertThat(CommandRun.of(
                                "import",
                                "--check",
                                "--data",
                                dir.resolve("data").toString())
                        .succeeded()
                        .err())
                .doesNotContain("made again");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'row':'Y3Q=','value':'AQ==','format':4,'checksum':'00000000'} | row: is not as an export wrote it
            {'row':'Y3Q=','format':999,'checksum':'00000000'}              | a newer release
            {'row':'','format':4,'checksum':'00000000'}                    | row: is empty
            {'keyClosed':'k'}                                              | declined: is missing
            {'keyClosed':'k','declined':{'position':0}}                    | gives no reason
            {'keyClosed':'','declined':{'abandoned':true,'position':0}}    | key:
            {'ruleRemoved':'a','outcome':'dropped'}                        | outcome: does not go with
            {'ruleRemoved':'a','type':'Sold'}                              | a line of its own
            {'ruleRemoved':'a','after':3}                                  | would leave a gap
            {'number':1}                                                   | is no event
            """)
    void aBadRecordIsRefused(String line, String message) throws IOException {
        assertThat(refusal(line)).contains("line 1", message);
    }

    private static String event(int position) {
        return "{'position':%d,'timestamp':'2024-05-17T09:30:00Z','type':'Sold','key':'order-%d'}\n"
                .formatted(position, position);
    }

    private static String closing(String key, int number) {
        return "{'after':1,'declined':{'abandoned':true,'position':1},'keyClosed':'%s','number':%d}\n"
                .formatted(key, number);
    }

    private JsonNode imported(String lines) throws IOException {
        return run(lines).succeeded().json();
    }

    private String refusal(String lines) throws IOException {
        return run(lines).endedWith(ExitCode.INVALID).err();
    }

    private CommandRun run(String lines, String... options) throws IOException {
        Path file = Files.writeString(dir.resolve("lines"), lines.replace('\'', '"'));
        List<String> arguments = new ArrayList<>(
                List.of("import", file.toString(), "--data", dir.resolve("data").toString(), "--json"));
        arguments.addAll(List.of(options));
        return CommandRun.of(arguments.toArray(String[]::new));
    }
}
