package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.kestrel.lab.tools.ClientBuilds;
import io.kestrel.lab.tools.Programs;
import io.kestrel.model.Query;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.Logger;

/** Each client is installed into an empty project with its guide's commands, and makes the README's sale there. */
@Timeout(value = 15, unit = TimeUnit.MINUTES)
@SuppressWarnings("NullAway.Init")
class ClientInstallTest extends RealProcessTest {
    private static String url;

    @BeforeAll
    static void publish(@TempDir Path shared) throws IOException {
        url = SourceRepository.makeIn(shared);
    }

    @ParameterizedTest
    @ValueSource(strings = {"pip install 'git+", "git clone"})
    void python(String way) throws IOException {
        Toolchain.prepare("python", ClientBuilds::installPython);
        install("python3 -m venv venv && . venv/bin/activate\n" + new Guide("clients/python/README.md").block(way));

        sell("python", "venv/bin/python sale.py", "sale.py", "%s");
    }

    @ParameterizedTest
    @ValueSource(strings = {"npm install git+", "git clone"})
    void typeScript(String way) throws IOException {
        Toolchain.prepare("typescript", ClientBuilds::installTypeScript);
        Files.writeString(dir.resolve("package.json"), "{}");
        install(new Guide("clients/typescript/README.md").block(way));

        String compile =
                "'%1$s/.bin/tsc' --strict --skipLibCheck --module nodenext --typeRoots '%1$s/@types' --types node sale.mts"
                        .formatted(ClientBuilds.typeScriptFolder().resolve("node_modules"));
        sell("ts", compile + " && node sale.mjs", "sale.mts", "%s");
    }

    @Test
    void theManifestAtTheRootDescribesTheTypeScriptClient() throws IOException {
        JsonNode root =
                new ObjectMapper().readTree(Guide.ROOT.resolve("package.json").toFile());
        JsonNode client = new ObjectMapper()
                .readTree(
                        ClientBuilds.typeScriptFolder().resolve("package.json").toFile());

        for (String field : List.of(
                "name", "version", "engines", "exports", "dependencies", "peerDependencies", "peerDependenciesMeta"))
            assertThat(root.required(field).toString().replace("clients/typescript/", ""))
                    .isEqualTo(client.required(field).toString());
    }

    @Test
    void java() throws IOException {
        Files.writeString(dir.resolve("pom.xml"), """
                <project><modelVersion>4.0.0</modelVersion>
                  <groupId>shop</groupId><artifactId>shop</artifactId><version>1</version>
                  <dependencies><dependency>
                    <groupId>io.kestrel</groupId><artifactId>kestrel-client-shaded</artifactId><version>0.1.0-SNAPSHOT</version>
                  </dependency></dependencies>
                </project>""");
        install(mavenWithARepositoryOfItsOwn() + new Guide("docs/client.md").block("git clone")
                + "mvn -q org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy-dependencies");

        sell("java", "$JAVA_HOME/bin/java --source 17 -cp 'target/dependency/*' Sale.java", "Sale.java", """
                import io.kestrel.client.*;
                import io.kestrel.model.*;
                class Sale { public static void main(String[] arguments) { %s } }""");
    }

    /** The user's local repository is only read, in place of downloads. */
    private String mavenWithARepositoryOfItsOwn() throws IOException {
        String aJar =
                Logger.class.getProtectionDomain().getCodeSource().getLocation().toString();
        String users =
                "<id>users</id><url>%s</url><releases><checksumPolicy>ignore</checksumPolicy></releases><snapshots><enabled>false</enabled></snapshots>"
                        .formatted(aJar.substring(0, aJar.indexOf("/org/slf4j/")));
        Path settings = Files.writeString(dir.resolve("settings.xml"), """
                <settings><profiles><profile><id>cached</id>
                  <repositories><repository>%1$s</repository></repositories>
                  <pluginRepositories><pluginRepository>%1$s</pluginRepository></pluginRepositories>
                </profile></profiles><activeProfiles><activeProfile>cached</activeProfile></activeProfiles></settings>
                """.formatted(users));
        return "mvn() { command mvn -B -gs '%s' -Dmaven.repo.local='%s' \"$@\"; }\n"
                .formatted(settings, dir.resolve("m2"));
    }

    private void install(String commands) {
        shell(commands.replace("URL", url) + "\nrm -rf kestrel");
    }

    /** The example ends with what it must print. */
    private void sell(String language, String command, String file, String frame) throws IOException {
        start(1);
        client().admin().setRule(ReadmeTest.SIX_A_FAN);
        committed(client().append(sale("A1", "ada")));
        String example = new Guide("README.md").fenced(language).getFirst();
        String address = '"' + cluster.grpcAddresses().getFirst() + '"';
        Files.writeString(
                dir.resolve(file), frame.formatted(example.replaceAll("\"[\\w.]+:50051\"|\\baddress\\b", address)));

        assertThat(shell(command)).contains(example.lines().toList().getLast().split(" ", 2)[1]);
        assertThat(client().count(Query.ALL)).isEqualTo(1 + 6);
    }

    private String shell(String script) {
        return Programs.run(
                Duration.ofMinutes(12),
                dir,
                "env",
                "JAVA_HOME=" + System.getProperty("java.home"),
                "sh",
                "-ec",
                script);
    }
}
