package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.archive.Archive;
import io.kestrel.archive.ArchivedIndex;
import io.kestrel.archive.store.ArchiveLocation;
import io.kestrel.archive.store.ObjectStore;
import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.client.KestrelClient;
import io.kestrel.disks.Noise;
import io.kestrel.lab.bucket.FaultyBucket;
import io.kestrel.lab.bucket.TestCredentials;
import io.kestrel.model.Append;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A cluster that keeps an archive by itself: in a real S3 server, in a bucket that misbehaves, or in a folder. */
abstract class ArchiveFixture extends RealProcessTest {
    int posters;

    Path archiveFolder() {
        try {
            return Files.createDirectories(dir.resolve("archive"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    FaultyBucket faultyBucket() throws IOException {
        TestCredentials.useInThisProcess();
        return closedAfterwards(new FaultyBucket(dir.resolve("bucket"), 18));
    }

    static ClusterOptions archivingTo(String place, ClusterOptions options) {
        return options.customise(spec -> spec.plusJvmFlags(TestCredentials.jvmFlags())
                .plusArguments("--archive", place, "--archive-interval-ms", "200", "--archive-checkpoint-seconds", "1")
                .plusArguments("--segment-mib", "1", "--index-memory-mib", "1"));
    }

    static List<Path> filesIn(Path place, String partOfPath) {
        try (Stream<Path> files = Files.walk(place)) {
            return files.filter(file -> file.toString().contains(partOfPath)).toList();
        } catch (IOException | UncheckedIOException deletedMeanwhile) {
            return List.of();
        }
    }

    static void spoil(Path file, int offset) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[offset] ^= 0x10;
        Files.write(file, bytes);
    }

    void fill(int events) {
        KestrelClient client = client();
        for (int done = 0; done < events; done += 100) {
            List<Event> some = new ArrayList<>();
            for (int i = 0; i < 100; i++)
                some.add(Event.of("Poster", "wall:" + i, "poster:" + posters++)
                        .withData(Data.wrap(Noise.bytes(posters, 200))));
            committed(client.append(Append.of(some)));
        }
    }

    JsonNode restore(String place, String folder, String... options) {
        return CommandRun.of(Stream.concat(
                                Stream.of(
                                        "restore",
                                        place,
                                        "--json",
                                        "--base-port",
                                        "0",
                                        "--dir",
                                        dir.resolve(folder).toString()),
                                Stream.of(options))
                        .toArray(String[]::new))
                .succeeded()
                .json();
    }

    void awaitArchived() {
        LocalNode leader = cluster.leader();
        await("the archive to be current", () -> archiveAt(leader, "lagMs").equals("0"));
    }

    static String archiveAt(LocalNode node, String figure) {
        return node.awaitReady().details().get("archive") instanceof Map<?, ?> archive
                ? String.valueOf(archive.get(figure))
                : "";
    }

    static long newestCheckpoint(String place) {
        try (ObjectStore store = ArchiveLocation.parse(place).open()) {
            if (store.list("", "").names().isEmpty()) return 0;
            List<ArchivedIndex> all =
                    Archive.open(store, Duration.ofMinutes(1)).indexes().list();
            return all.isEmpty() ? 0 : all.getLast().end().position();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static String warningsOf(LocalNode node) {
        return String.valueOf(node.awaitReady().details().get("warnings"));
    }

    static void awaitWarning(LocalNode node, String part) {
        await("a warning with '" + part + "'", () -> warningsOf(node).contains(part));
    }

    void assertNoCredentialShows() {
        for (LocalNode node : cluster.nodes()) {
            assertThat(node.output() + node.awaitReady())
                    .doesNotContain(TestCredentials.ACCESS_KEY, TestCredentials.SECRET_KEY, "Signature=");
        }
    }
}
