package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.cli.common.ExitCode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** What {@code kestrel import} takes, and what it says about the rest. No node runs here. */
@SuppressWarnings("NullAway.Init")
class ImportSourcesTest {
    private static final String NOW = "'timestamp':'2020-01-01T00:00:00Z'";
    private static final String GOOD = NOW + ",'type':'T'";

    @TempDir
    Path dir;

    static Stream<Arguments> badLines() {
        return Stream.of(
                arguments("{" + GOOD, "is not valid JSON"),
                arguments("[{" + GOOD + "}]", "must be a JSON object"),
                arguments("{" + GOOD + "}{" + GOOD + "}", "has more after its event"),
                arguments("{" + GOOD + ",'tag':['a']}", "tag: is not a known field"),
                arguments("{" + GOOD + ",'type':'U'}", "type: is given twice"),
                arguments("{" + NOW + "}", "type: is missing"),
                arguments("{'type':'T'}", "timestamp: is missing"),
                arguments("{'type':'T','timestamp':1600000000}", "timestamp: must be a string"),
                arguments("{'type':'T','timestamp':'2018-01-01T00:00:00Z'}", "--raise-timestamps"),
                arguments("{'type':'T','timestamp':'2999-01-01T00:00:00Z'}", "is in the future"),
                arguments("{" + GOOD + ",'position':4002}", "is 4002, but 4001 comes next"),
                arguments("{" + GOOD + ",'position':99999999999999999999}", "is not valid JSON"),
                arguments("{" + GOOD + ",'key':'order-3'}", "already used at position 5"),
                arguments("{" + GOOD + ",'key':'\\u0000rule:x'}", "the store's own keys"),
                arguments("{" + GOOD + ",'appendSize':2}", "belongs with a key"),
                arguments("{" + GOOD + ",'key':'k','appendSize':10001}", "may hold 10000 events"),
                arguments("{" + GOOD + ",'tags':['\\ud800']}", "surrogate"),
                arguments("{" + GOOD + ",'data':'\\ud800'}", "surrogate"),
                arguments("{" + GOOD + ",'tags':['" + "t".repeat(1025) + "']}", "shorten it to 1024"),
                arguments("{" + GOOD + ",'id':'1-2-3-4-5'}", "must be a UUID"),
                arguments("{" + GOOD + ",'metadata':{'a':1}}", "an object of strings"),
                arguments("{" + GOOD + ",'data':'a','dataBase64':'YQ=='}", "either data or dataBase64"),
                arguments("{" + GOOD + ",'data':'" + "x".repeat((1 << 20) + 1) + "'}", "over the limit of 1048576"),
                arguments("{" + GOOD + ",'data':'" + "x".repeat(9 << 20) + "'}", "is longer than"));
    }

    @ParameterizedTest(name = "{1}")
    @MethodSource("badLines")
    void aBadLineIsNamedAndNothingAfterItIsTaken(String line, String fault) throws IOException {
        Path first = file("first", OldStore.lines(1, 10));
        Path second = file("second", "\n" + OldStore.lines(11, 4000) + json(line) + OldStore.lines(4001, 6000));

        assertThat(run(first, second).endedWith(ExitCode.INVALID).err())
                .contains(second + ", line 3992: ", fault, "holds 4,000 events");
        assertThat(status().get("finished").asBoolean()).isFalse();
    }

    @Test
    void bytesThatAreNotUtf8AreRefusedEvenIfTheyLookLikeIt() throws IOException {
        byte[] overlongSlash = json("{" + GOOD + ",'tags':['\u00c0\u00af']}").getBytes(StandardCharsets.ISO_8859_1);

        assertThat(run(Files.write(dir.resolve("a"), overlongSlash))
                        .endedWith(ExitCode.INVALID)
                        .err())
                .contains("line 1", "not valid UTF-8");
    }

    @Test
    void anAppendIsTakenWholeOrNotAtAll() throws IOException {
        assertThat(run(file("cut", OldStore.lines(1, 5)))
                        .endedWith(ExitCode.FAILED)
                        .err())
                .contains("position 5 has only 1 of its 2 events", "holds 4 events");
        assertThat(run(file("next", OldStore.lines(1, 5) + json("{" + GOOD + ",'key':'k'}")))
                        .endedWith(ExitCode.INVALID)
                        .err())
                .contains("line 6", "begins a new append", "holds 4 events");
        String large = ",'data':'" + "x".repeat(1 << 20) + "'}";
        String tooMuch = json("{" + GOOD + ",'key':'k','appendSize':9" + large)
                + json("{" + GOOD + large).repeat(8);
        assertThat(run(file("large", OldStore.lines(1, 4) + tooMuch))
                        .endedWith(ExitCode.INVALID)
                        .err())
                .contains("line 12", "8388608 bytes", "holds 4 events");

        JsonNode acrossFiles = run(
                        file("a", OldStore.lines(1, 5)),
                        file("b", OldStore.line(6).strip()))
                .succeeded()
                .json();
        assertThat(acrossFiles.get("added").asInt()).isEqualTo(2);
    }

    @Test
    void aSourceThatHasGrownAddsOnlyWhatIsNew() throws IOException {
        run(file("a", OldStore.lines(1, 1000))).succeeded();

        assertThat(run(file("whole", OldStore.lines(1, 1200)))
                        .succeeded()
                        .json()
                        .get("added")
                        .asInt())
                .isEqualTo(200);
        assertThat(run(file("tail", OldStore.lines(1100, 1300)))
                        .succeeded()
                        .json()
                        .get("added")
                        .asInt())
                .isEqualTo(100);
        Path unnumbered = file("unnumbered", OldStore.lines(1291, 1400).replaceAll("\"position\":\\d+,", ""));
        assertThat(run(unnumbered).endedWith(ExitCode.INVALID).err()).contains("position 1,", "--after");
        assertThat(run(unnumbered, "--after", 1290)
                        .succeeded()
                        .json()
                        .get("head")
                        .asInt())
                .isEqualTo(1400);
        assertThat(status().at("/last/tags/0").asText()).isEqualTo("seat:1400");
    }

    @Test
    void aSourceThatNoLongerAgreesAddsNothing() throws IOException {
        run(file("a", OldStore.lines(1, 1000))).succeeded();
        String grown = OldStore.lines(1, 1200);

        assertThat(run(file("tag", grown.replace("seat:500\"", "seat:5000\"")))
                        .endedWith(ExitCode.INVALID)
                        .err())
                .contains("line 500", "position 500, in its contents");
        assertThat(run(file("key", grown.replace("order-500\"", "other\"")))
                        .endedWith(ExitCode.INVALID)
                        .err())
                .contains("line 999", "its key");
        String later =
                grown.replace(OldStore.timeAt(7).toString(), OldStore.timeAt(8).toString());
        assertThat(run(file("time", later)).endedWith(ExitCode.INVALID).err()).contains("line 7", "in its timestamp");
        assertThat(run(file("gap", OldStore.lines(1003, 1200)))
                        .endedWith(ExitCode.INVALID)
                        .err())
                .contains("Begin it at 1001");
        assertThat(run(file("short", OldStore.lines(1, 998)))
                        .endedWith(ExitCode.FAILED)
                        .err())
                .contains("ends at position 998");

        assertThat(status().get("head").asInt()).isEqualTo(1000);
        assertThat(status().get("finished").asBoolean()).isFalse();
    }

    @Test
    void aSourceThatBrokeOffIsNotTakenForTheWholeHistory() throws IOException {
        assertThat(run(file("empty", "")).endedWith(ExitCode.FAILED).err()).contains("is empty");
        assertThat(run(file("a", OldStore.lines(1, 10)), "--expect", 12)
                        .endedWith(ExitCode.FAILED)
                        .err())
                .contains("--expect says 12");

        run(file("empty", ""), "--expect", 10).succeeded();
    }

    @Test
    void timestampsAreRaisedOnRequestAndTheSameAgainInALaterRun() throws IOException {
        String early = json("{'type':'T','timestamp':'2018-01-01T00:00:00Z'}");

        JsonNode first = run(file("a", OldStore.lines(1, 2) + early), "--raise-timestamps")
                .succeeded()
                .json();
        JsonNode second = run(file("b", early + early), "--raise-timestamps", "--after", 2)
                .succeeded()
                .json();

        assertThat(first.get("raisedTimestamps").asInt()).isEqualTo(1);
        assertThat(second.get("added").asInt()).isEqualTo(1);
        assertThat(status().at("/last/timestamp").asText())
                .isEqualTo(OldStore.timeAt(2).toString());
    }

    @Test
    void dataThatIsJsonIsKeptAsTheLineSpellsIt() throws IOException {
        String data = "{\"é\": [1.50, {\"b\":\"}\\n\"}] }";

        run(file("a", "\uFEFF" + json("{'tags':['ü'],'data' : ").strip() + data + json("," + GOOD + ",'id':null}\r")))
                .succeeded();

        assertThat(status().at("/last/data").asText()).isEqualTo(data);
    }

    @Test
    void gzipIsReadToItsLastMemberAndDamageIsNeverAnEnd() throws IOException {
        byte[] first = gzip(OldStore.lines(1, 3000));
        byte[] second = gzip(OldStore.lines(3001, 4000));
        byte[] both = Arrays.copyOf(first, first.length + second.length);
        System.arraycopy(second, 0, both, first.length, second.length);
        byte[] badHeader = both.clone();
        badHeader[first.length] ^= 1;

        for (byte[] damaged :
                new byte[][] {badHeader, Arrays.copyOf(both, first.length + 5), Arrays.copyOf(both, both.length - 3)})
            assertThat(run(Files.write(dir.resolve("a.gz"), damaged))
                            .endedWith(ExitCode.INVALID)
                            .err())
                    .contains("cannot be read");

        assertThat(run(Files.write(dir.resolve("a.gz"), both))
                        .succeeded()
                        .json()
                        .get("head")
                        .asInt())
                .isEqualTo(4000);
    }

    @Test
    void theFolderIsPrivateAndOneWithOtherFilesIsLeftAlone() throws IOException {
        Path source = file("a", OldStore.lines(1, 2));
        Path other =
                Files.writeString(Files.createDirectory(dir.resolve("data")).resolve("notes"), "mine");
        assertThat(run(source).endedWith(ExitCode.FAILED).err()).contains("neither empty nor an earlier import");
        assertThat(dir.resolve("data").toFile().list()).containsExactly("notes");

        Files.delete(other);
        run(source).succeeded();

        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(dir.resolve("data"))))
                .isEqualTo("rwx------");
    }

    private JsonNode status() {
        return run("--status").succeeded().json();
    }

    private CommandRun run(Object... arguments) {
        return CommandRun.of(
                Stream.concat(Stream.of("import", "--json", "--data", dir.resolve("data")), Stream.of(arguments))
                        .map(Object::toString)
                        .toArray(String[]::new));
    }

    private Path file(String name, String lines) throws IOException {
        return Files.writeString(dir.resolve(name + ".jsonl"), lines);
    }

    private static String json(String withSingleQuotes) {
        return withSingleQuotes.replace('\'', '"') + "\n";
    }

    private static byte[] gzip(String text) throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (var out = new GZIPOutputStream(bytes)) {
            out.write(text.getBytes(StandardCharsets.UTF_8));
        }
        return bytes.toByteArray();
    }
}
