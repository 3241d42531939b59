package io.kestrel.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.node.DamageTrial.Case;
import io.kestrel.node.DamagedCluster.Role;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Each kind of file in a data folder, damaged in each way, on one whole node of a running cluster. {@link DamageTrial} says what
 * must follow.
 *
 * <p>By default it tries the {@linkplain Damage#isTypicalFor typical} ways. {@code -Ddamage=REGEX} chooses among all of them by
 * name, so {@code -Ddamage=.} is the whole matrix.
 */
@Tag("slow")
class DamageMatrixTest {
    // -Ddamage=. tries 7,500 ways in place of the 513 typical ones. Off because that took 15 minutes on eight cores,
    // against 112 seconds on two. Turn it on after a change to a file's format or recovery. See
    // journal/bugs/damage-to-each-kind-of-file.md.
    private static final String CHOICE = System.getProperty("damage", "");

    /** {@code -Droles=true} tries every typical way on an added voter and on a laggard too, which more than doubles the time. */
    private static final boolean EVERY_ROLE = Boolean.getBoolean("roles");

    /** A trial spends most of its time waiting for timers. */
    private static final int CLUSTERS = Math.clamp(2L * Runtime.getRuntime().availableProcessors(), 4, 12);

    /** Every trial reads the whole log, and adds to it. */
    private static final int TRIALS_PER_CLUSTER = 40;

    /** Each may take a minute. */
    private static final int MOST_FAILURES = 12;

    private final PrintStream console = System.err;
    private final Map<String, Collection<String>> warningsByFolder = new ConcurrentHashMap<>();
    private final AtomicInteger clusters = new AtomicInteger();
    private final Set<Path> namesSeen = new ConcurrentSkipListSet<>();
    private final Set<String> failures = new ConcurrentSkipListSet<>();

    @TempDir
    Path root;

    @BeforeEach
    void listen() {
        System.setErr(new PrintStream(OutputStream.nullOutputStream(), true, UTF_8) {
            @Override
            public void println(String line) {
                warningsByFolder.forEach((folder, warnings) -> {
                    if (line.contains(folder)) warnings.add(line);
                });
            }
        });
    }

    @AfterEach
    void stopListening() {
        System.setErr(console);
    }

    @ParameterizedTest
    @EnumSource
    void theNodeStartsAndHeals(Role victim) throws Exception {
        Queue<Case> cases = new ConcurrentLinkedQueue<>(casesFor(victim, kindsOn(victim)));
        console.printf("%d trials on %s%n", cases.size(), victim);
        try (ExecutorService threads = Executors.newFixedThreadPool(CLUSTERS)) {
            List<Future<?>> done = new ArrayList<>();
            for (int i = 0; i < CLUSTERS; i++) {
                done.add(threads.submit(() -> {
                    while (!cases.isEmpty() && failures.size() < MOST_FAILURES) runSome(victim, cases);
                    return null;
                }));
            }
            for (Future<?> thread : done) thread.get();
        }

        assertThat(String.join("\n", failures)).isEmpty();
        assertThat(namesSeen).as("a new kind of file needs a FileKind").allMatch(FileKind::isKnown);
    }

    /** Those that a real folder holds, and those that it holds only at times. */
    private Set<FileKind> kindsOn(Role victim) throws Exception {
        try (var cluster = newCluster(victim)) {
            cluster.found();
            boolean votes = victim != Role.REPLICA;
            var late = EnumSet.of(
                    FileKind.COMPRESSED_SEGMENT,
                    FileKind.INDEX_TABLE,
                    FileKind.INDEX_KEYS_MANIFEST,
                    FileKind.SEALS,
                    FileKind.FORMAT,
                    FileKind.OUTLINE);
            if (votes) late.addAll(List.of(FileKind.ARCHIVE_SEEN, FileKind.CHECKPOINT));
            cluster.await(
                    "every file",
                    () -> late.stream()
                            .allMatch(kind -> kind.findIn(cluster.folder()).isPresent()));
            cluster.stopVictim();
            noteNames(cluster);
            Set<FileKind> kinds = EnumSet.copyOf(Specimens.OF_ANY_NODE);
            kinds.add(FileKind.INDEX_KEYS_JOURNAL);
            if (votes) kinds.addAll(Specimens.OF_A_VOTER);
            Stream.of(FileKind.values())
                    .filter(kind -> kind.findIn(cluster.folder()).isPresent())
                    .forEach(kinds::add);
            return kinds;
        }
    }

    private static List<Case> casesFor(Role role, Set<FileKind> kinds) {
        String victim = DamagedCluster.victimIn(role);
        boolean votes = role != Role.REPLICA;
        List<Case> cases = new ArrayList<>();
        for (boolean tail : List.of(true, false)) {
            // A seal proves where the log ended, so an uncommitted tail is hardest without one.
            for (boolean reboot : votes && !CHOICE.isEmpty() ? List.of(true, false) : List.of(votes && tail)) {
                cases.add(new Case(victim, FileKind.LOCK, new Damage.None(), tail, reboot));
                for (FileKind kind : kinds) {
                    for (Damage damage : Damage.all(kind, kinds))
                        cases.add(new Case(victim, kind, damage, tail, reboot));
                }
            }
        }
        var choice = Pattern.compile(CHOICE);
        return cases.stream()
                .filter(trial -> CHOICE.isEmpty()
                        ? isTypical(trial)
                                && (EVERY_ROLE
                                        || role == Role.FOUNDER
                                        || role == Role.REPLICA
                                        || dependsOnTheRole(trial))
                        : choice.matcher(trial.toString()).find())
                .toList();
    }

    /** These hide who the other voters are, or keep the node from starting until it has found one. */
    private static boolean dependsOnTheRole(Case trial) {
        if (!trial.tail()) return false;
        if (trial.kind() == FileKind.LAST_SEGMENT)
            return trial.damage() instanceof Damage.FlippedBit flip
                    && flip.field().equals("link");
        return trial.damage() instanceof Damage.Deleted
                && Set.of(FileKind.IDENTITY, FileKind.CHECKPOINT, FileKind.OWNER)
                        .contains(trial.kind());
    }

    private static boolean isTypical(Case trial) {
        return trial.damage().isTypicalFor(trial.kind())
                && (!trial.tail() || trial.kind().worth != FileKind.Worth.NONE || trial.kind() == FileKind.SYNCED);
    }

    /** On one cluster, which is given up after a failure. */
    private void runSome(Role victim, Queue<Case> cases) throws Exception {
        Collection<String> warnings = new ConcurrentLinkedQueue<>();
        var cluster = newCluster(victim);
        warningsByFolder.put(cluster.folder().toString(), warnings);
        try (cluster) {
            cluster.found();
            for (int i = 0; i < TRIALS_PER_CLUSTER && cases.poll() instanceof Case trial; i++) {

                try {
                    new DamageTrial(cluster, trial, warnings).run();
                    noteNames(cluster);

                } catch (Exception | AssertionError failure) {
                    failures.add(trial + ": " + failure);
                    synchronized (console) {
                        console.println(
                                "FAILED " + trial + ": " + failure.toString().replace('\n', ' '));
                        warnings.forEach(console::println);
                        failure.printStackTrace(console);
                    }
                    break;
                }
            }
        } finally {
            warningsByFolder.remove(cluster.folder().toString());
        }
    }

    private DamagedCluster newCluster(Role victim) throws Exception {
        return new DamagedCluster(root.resolve("cluster" + clusters.incrementAndGet()), victim);
    }

    private void noteNames(DamagedCluster cluster) {
        Stream.concat(FileKind.filesIn(cluster.folder()).stream(), cluster.disk.written.stream())
                .forEach(file -> namesSeen.add(cluster.folder().relativize(file)));
    }
}
