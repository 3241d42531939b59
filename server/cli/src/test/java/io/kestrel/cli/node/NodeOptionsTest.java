package io.kestrel.cli.node;

import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.cli.Main;
import io.kestrel.cli.common.Address;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.consensus.ConsensusOptions;
import io.kestrel.model.Member;
import io.kestrel.node.config.NodeConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;

class NodeOptionsTest {
    private static final String NAMES = "--id n1 --cluster c --data d ";

    @Test
    void flagsWinOverTheEnvironmentWhichWinsOverTheFile(@TempDir Path dir) throws IOException {
        Path file = Files.writeString(dir.resolve("node.conf"), """
                # who this is
                id = from-file
                cluster = from-file
                data = /from/file\s
                voters = a=127.0.0.1:1,b=127.0.0.1:2
                """);

        NodeConfig config = parse(
                Map.of("KESTREL_ID", "from-env", "KESTREL_CLUSTER", "from-env"), "--id from-flag --config " + file);

        assertThat(config.id()).isEqualTo("from-flag");
        assertThat(config.peer().cluster()).isEqualTo("from-env");
        assertThat(config.folder()).isEqualTo(Path.of("/from/file"));
        assertThat(config.consensus().voters()).containsOnlyKeys("a", "b");
    }

    @Test
    void aSwitchThatIsGivenBothAsAFlagAndAsASettingIsOn() {
        List<OptionSpec> switches = new CommandLine(new NodeCommand())
                .getCommandSpec().options().stream()
                        .filter(option -> option.typeInfo().isBoolean() && !option.usageHelp())
                        .toList();

        assertThat(switches).isNotEmpty().allSatisfy(option -> {
            for (boolean setting : new boolean[] {false, true}) {
                assertThat(isOn(option, setting)).isEqualTo(setting);
                assertThat(isOn(option, setting, option.longestName())).isTrue();
            }
        });
    }

    private static boolean isOn(OptionSpec option, boolean setting, String... flags) {
        var line = new CommandLine(new NodeCommand())
                .registerConverter(Address.class, Address::parse)
                .setDefaultValueProvider(
                        new NodeSettings(Map.of(NodeSettings.variable(option), Boolean.toString(setting))));
        line.parseArgs((NAMES + String.join(" ", flags)).strip().split(" ", -1));
        return line.getCommandSpec().findOption(option.longestName()).<Boolean>getValue();
    }

    @Test
    void aSpareHasAVotersSettingsHoweverItFindsItsCluster() {
        String spare = NAMES + "--spare --rollback-tolerance 0 --replace-after-seconds 7 ";
        for (String cluster : List.of("--voters a=127.0.0.1:1", "--replica-of 127.0.0.1:1")) {
            NodeConfig config = parse(Map.of(), spare + cluster);

            assertThat(config.tree().replicaOf()).containsExactly("127.0.0.1:1");
            assertThat(config.peer().self().voter()).isFalse();
            ConsensusOptions asVoter = config.asVoter().consensus();
            assertThat(asVoter.rollbackTolerance()).hasValue(0);
            assertThat(asVoter.replaceAfter()).hasSeconds(7);
            assertThat(asVoter.voters()).containsOnlyKeys(cluster.startsWith("--voters") ? "a" : "n1");
        }
    }

    @Test
    void aSpareNeedsAClusterAndTheWholeLog() {
        assertThatThrownBy(() -> parse(Map.of(), NAMES + "--spare")).hasMessageContaining("--voters, or --replica-of");
        assertThatThrownBy(() -> parse(Map.of(), NAMES + "--spare --replica-of 127.0.0.1:1 --keep-local 7d"))
                .hasMessageContaining("whole log");
        assertThatThrownBy(() -> parse(Map.of(), NAMES + "--replace-after-seconds -1"))
                .hasMessageContaining("0 or more");
    }

    @Test
    void aMisspeltSettingIsNotIgnored(@TempDir Path dir) throws IOException {
        Path file = Files.writeString(dir.resolve("node.conf"), "voter = n1=127.0.0.1:1\n");

        assertThatThrownBy(() -> parse(Map.of("KESTREL_CONFIG", file.toString()), NAMES))
                .hasMessageContaining("'voter'");
    }

    @Test
    void aSettingThatWouldBeTakenForAnotherFolderIsRefusedWithItsCause(@TempDir Path dir) {
        Map.ofEntries(
                        entry("data = /big  # the big disk", "comment"),
                        entry("data = /big ; the big disk", "comment"),
                        entry("data = \"/big\"", "quotes"),
                        entry("data = \u201c/big\u201d", "quotes"),
                        entry("data = /big;", "separator"),
                        entry("data = ~/big", "~"),
                        entry("data = $HOME/big", "variable"),
                        entry("data = ${DISK}/big", "variable"),
                        entry("data =", "empty"),
                        entry("data == /big", "second '='"),
                        entry("data = /big\u00a0", "invisible"),
                        entry("data = /big\\disk", "backslash"),
                        entry("data = /big\\\nid = n1", "backslash"),
                        entry("data=/big\\\r\narchive=/backups", "backslash"),
                        entry("data = /big id = n1", "second '='"),
                        entry("data=/big archive=/backups", "second '='"),
                        entry("data = /big\ndata = /small", "twice"))
                .forEach((lines, cause) -> assertThatThrownBy(() -> parseFile(dir, Map.of(), lines), lines)
                        .hasMessageContaining(cause)
                        .hasMessageContaining("node.conf"));
    }

    @Test
    void soIsAVariableEvenBesideARightFile(@TempDir Path dir) {
        Map.of("", "empty", "/big\r", "carriage return", "'/big'", "quotes", "/big ", "space")
                .forEach((value, cause) -> assertThatThrownBy(
                                () -> parseFile(dir, Map.of("KESTREL_DATA", value), "data = /big"))
                        .hasMessageContaining(cause)
                        .hasMessageContaining("KESTREL_DATA"));
    }

    @Test
    void andAFlagThatNoShellHasExpanded() {
        var err = new StringWriter();

        int exitCode = Main.run(new PrintWriter(new StringWriter()), new PrintWriter(err), "down", "--dir=~/data");

        assertThat(exitCode).isEqualTo(ExitCode.INVALID);
        assertThat(err.toString()).contains("begins with ~");
    }

    @Test
    void aFileFromWindowsIsReadLikeAnyOther(@TempDir Path dir) throws IOException {
        NodeConfig config = parseFile(
                dir,
                Map.of(),
                "\ufeffdata = /big disk#2\r\n  # not C:\\data\r\nvoters = a=127.0.0.1:1,\\\r\n  b=127.0.0.1:2\r\n");

        assertThat(config.folder()).isEqualTo(Path.of("/big disk#2"));
        assertThat(config.consensus().voters()).containsOnlyKeys("a", "b");
    }

    @Test
    void aNodeThatListensEverywhereAdvertisesItsAddressAmongTheVoters() {
        NodeConfig config = parse(Map.of(), NAMES + "--peer 0.0.0.0:3 --grpc 0.0.0.0:1 --voters n1=10.0.0.1:3");

        assertThat(config.peer().self())
                .isEqualTo(new Member("n1", "10.0.0.1:3", "10.0.0.1:1", "127.0.0.1:50052", true));
    }

    @Test
    void contradictionsAreNamed() {
        Map.of(
                        "--peer 0.0.0.0:3", "--advertise-peer",
                        "--peer 127.0.0.1:3 --voters n1=127.0.0.1:4", "listens on",
                        "--advertise-peer h:3 --voters n1=g:3", "agree",
                        "--voters a=h:3,b=h:3", "two nodes",
                        "--grpc 50051", "HOST:PORT",
                        "--rollback-tolerance -1", "0 or more")
                .forEach((options, complaint) -> assertThatThrownBy(() -> parse(Map.of(), NAMES + options))
                        .hasMessageContaining(complaint));
    }

    private static NodeConfig parseFile(Path dir, Map<String, String> environment, String lines) throws IOException {
        return parse(environment, "--id n1 --cluster c --config " + Files.writeString(dir.resolve("node.conf"), lines));
    }

    private static NodeConfig parse(Map<String, String> environment, String arguments) {
        var command = new NodeCommand();
        new CommandLine(command)
                .registerConverter(Address.class, Address::parse)
                .setDefaultValueProvider(new NodeSettings(environment))
                .parseArgs(arguments.strip().split(" "));
        return command.options.node();
    }
}
