package io.kestrel.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.cli.common.Address;
import io.kestrel.model.Member;
import io.kestrel.node.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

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
    void aMisspeltSettingIsNotIgnored(@TempDir Path dir) throws IOException {
        Path file = Files.writeString(dir.resolve("node.conf"), "voter = n1=127.0.0.1:1\n");

        assertThatThrownBy(() -> parse(Map.of("KESTREL_CONFIG", file.toString()), NAMES))
                .hasMessageContaining("'voter'");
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

    private static NodeConfig parse(Map<String, String> environment, String arguments) {
        var command = new NodeCommand();
        new CommandLine(command)
                .registerConverter(Address.class, Address::parse)
                .setDefaultValueProvider(new NodeSettings(environment))
                .parseArgs(arguments.strip().split(" "));
        return command.options.node();
    }
}
