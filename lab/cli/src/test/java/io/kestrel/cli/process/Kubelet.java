package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.cli.local.Folders;
import io.kestrel.cli.local.JvmFlags;
import io.kestrel.cli.local.NodeSpec;
import io.kestrel.cli.local.Processes;
import io.kestrel.cli.local.Reaper;
import io.kestrel.lab.tools.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Runs the pods of a rendered {@link Chart} as processes. It changes two things in a pod's command and environment: a volume's path
 * becomes a folder of the test's, and 0.0.0.0 becomes the pod's own loopback address. A hosts file is the cluster's DNS.
 */
@SuppressWarnings("NullAway.Init")
final class Kubelet implements AutoCloseable {
    private final Path dir;
    private final Path memory = Files.createTempDirectory(Path.of("/dev/shm"), "kestrel-pods-");
    private final Map<String, Map<String, String>> secrets;
    private final Map<String, Pod> pods = new ConcurrentSkipListMap<>();

    /** @param secrets the contents of each Secret's keys */
    Kubelet(Path dir, Map<String, Map<String, String>> secrets) throws IOException {
        this.dir = Files.createDirectories(dir);
        this.secrets = secrets;
        Files.writeString(
                dir.resolve("kestrel"),
                "#!/bin/sh\nexec '%s' %s -Djdk.net.hosts.file='%s' -cp '%s' %s \"$@\"\n"
                        .formatted(
                                NodeSpec.java(),
                                String.join(" ", JvmFlags.light()),
                                dir.resolve("hosts"),
                                NodeSpec.classPath(),
                                NodeSpec.MAIN_CLASS));
        Files.setPosixFilePermissions(dir.resolve("kestrel"), PosixFilePermissions.fromString("rwx------"));
    }

    /** @param zone empty if the pod does not get its machine's label */
    Pod schedule(Chart chart, String set, int ordinal, String address, String zone) throws IOException {
        var pod = new Pod(chart, set, ordinal, address, zone);
        pods.put(pod.name, pod);
        publishNames();
        pod.startContainer();
        return pod;
    }

    List<Pod> pods() {
        return List.copyOf(pods.values());
    }

    String logs() {
        return pods().stream()
                .map(pod -> pod.name + ":\n" + Guide.read(pod.log()))
                .collect(Collectors.joining("\n"));
    }

    @Override
    public void close() {
        pods.values().forEach(pod -> Processes.kill(pod.process));
        Folders.delete(memory);
    }

    private void publishNames() throws IOException {
        List<String> lines = new ArrayList<>(List.of("127.0.0.1 localhost"));
        pods.values().forEach(pod -> lines.add(pod.address + " " + pod.hostName));
        Files.move(Files.write(dir.resolve("hosts.new"), lines), dir.resolve("hosts"), StandardCopyOption.ATOMIC_MOVE);
    }

    final class Pod {
        final String name;
        final String address;
        private final String hostName;
        private final JsonNode container;
        private final Map<String, String> mounts = new LinkedHashMap<>();
        private final Map<String, String> environment = new LinkedHashMap<>();
        private Process process;

        private Pod(Chart chart, String set, int ordinal, String address, String zone) throws IOException {
            JsonNode statefulSet = chart.spec("StatefulSet", set);
            String service = statefulSet.path("serviceName").asText();
            assertThat(ordinal).isLessThan(statefulSet.path("replicas").asInt());
            assertThat(chart.spec("Service", service)
                            .path("publishNotReadyAddresses")
                            .asBoolean())
                    .as("a pod has its name before it is ready")
                    .isTrue();
            assertThat(statefulSet.path("podManagementPolicy").asText()).isEqualTo("Parallel");
            this.name = set + "-" + ordinal;
            this.address = address;
            hostName = name + "." + service + ".shop.svc.cluster.local";
            container = statefulSet.at("/template/spec/containers/0");
            for (JsonNode mount : container.path("volumeMounts")) {
                JsonNode volume = named(mount.path("name").asText(), statefulSet.at("/template/spec/volumes"));
                mounts.put(mount.path("mountPath").asText(), folderFor(volume).toString());
            }
            Map<String, String> fields =
                    Map.of("metadata.name", name, "metadata.labels['topology.kubernetes.io/zone']", zone);
            for (JsonNode source : container.path("envFrom")) environment.putAll(secret(source.at("/secretRef/name")));
            for (JsonNode variable : container.path("env")) {
                environment.put(
                        variable.path("name").asText(),
                        variable.has("value")
                                ? expand(variable.path("value").asText())
                                : Objects.requireNonNull(fields.get(variable.at("/valueFrom/fieldRef/fieldPath")
                                        .asText())));
            }
        }

        /** @param probe such as {@code readinessProbe} */
        String urlOf(String probe) {
            JsonNode get = container.path(probe).path("httpGet");
            JsonNode port = named(get.path("port").asText(), container.path("ports"));
            return "%s://%s:%s%s"
                    .formatted(
                            get.path("scheme").asText(),
                            address,
                            port.path("containerPort"),
                            get.path("path").asText());
        }

        /** As {@code kubectl exec} would, in a shell whose folder is {@code folder}. */
        String exec(Path folder, String line) {
            return Programs.run(folder, command(Stream.of("sh", "-c", line)));
        }

        /** The pod keeps its address and all its volumes. */
        void crashAndRestartContainer() throws IOException {
            Processes.kill(process);
            startContainer();
        }

        /** Only its claim outlasts it. */
        void delete() throws IOException {
            process.destroy();
            process.onExit().join();
            pods.remove(name);
            publishNames();
        }

        private void startContainer() throws IOException {
            Stream<String> words = Stream.concat(
                            container.path("command").valueStream(),
                            container.path("args").valueStream())
                    .map(JsonNode::asText);
            process = new ProcessBuilder(command(words))
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.appendTo(log().toFile()))
                    .start();
            Reaper.watch(process);
        }

        private Path log() {
            return dir.resolve(name + ".log");
        }

        private String[] command(Stream<String> words) {
            List<String> command = new ArrayList<>(List.of("env", "-i", "PATH=" + dir + ":/usr/bin:/bin"));
            environment.forEach((variable, value) -> command.add(variable + "=" + value));
            words.map(this::expand).forEach(command::add);
            return command.toArray(String[]::new);
        }

        private String expand(String text) {
            Map<String, String> changes = new LinkedHashMap<>(mounts);
            changes.put("0.0.0.0", address);
            environment.forEach((variable, value) -> changes.put("$(" + variable + ")", value));
            return Pattern.compile(changes.keySet().stream().map(Pattern::quote).collect(Collectors.joining("|")))
                    .matcher(text)
                    .replaceAll(found -> Matcher.quoteReplacement(changes.get(found.group())));
        }

        /** One that the pod does not list is its claim. */
        private Path folderFor(JsonNode volume) throws IOException {
            if (volume.isMissingNode()) {
                Files.createDirectories(dir.resolve(name).resolve("lost+found"));
                return dir.resolve(name);
            }
            Path folder = Files.createTempDirectory(
                    volume.at("/emptyDir/medium").asText().equals("Memory") ? memory : dir, name);
            Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxrwxrwx"));
            for (JsonNode item : volume.at("/secret/items")) {
                Files.writeString(
                        folder.resolve(item.path("path").asText()),
                        secret(volume.at("/secret/secretName"))
                                .get(item.path("key").asText()));
            }
            return folder;
        }

        private Map<String, String> secret(JsonNode secretName) {
            return Objects.requireNonNull(secrets.get(secretName.asText()), secretName.asText());
        }

        private static JsonNode named(String name, JsonNode list) {
            return list.valueStream()
                    .filter(each -> each.path("name").asText().equals(name))
                    .findFirst()
                    .orElse(list.path(name));
        }
    }
}
