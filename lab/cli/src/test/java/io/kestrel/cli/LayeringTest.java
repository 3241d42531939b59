package io.kestrel.cli;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.equivalentTo;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.GeneratedFile;
import com.google.protobuf.MessageOrBuilder;
import com.tngtech.archunit.core.domain.AccessTarget.CodeUnitAccessTarget;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.kestrel.model.Event;
import java.io.File;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.RandomAccessFile;
import java.nio.MappedByteBuffer;
import java.time.Clock;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** The rules for what may depend on what, and for names. */
class LayeringTest {
    private static final List<String> MODULES = List.of(
            "model",
            "protocol",
            "sequencer",
            "log",
            "index",
            "archive",
            "consensus",
            "node",
            "gateway",
            "client",
            "cli",
            "views",
            "tickets",
            "stadium",
            "disks",
            "postgres",
            "lab");
    private static final JavaClasses KESTREL = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("io.kestrel");

    @Test
    void eachModuleDependsOnlyOnThoseBeforeIt() {
        for (int i = 0; i < MODULES.size() - 1; i++) {
            noClasses()
                    .that()
                    .resideInAnyPackage(packages(MODULES.get(i)))
                    .should()
                    .dependOnClassesThat()
                    .resideInAnyPackage(
                            packages(MODULES.subList(i + 1, MODULES.size()).toArray(String[]::new)))
                    .check(KESTREL);
        }
    }

    @Test
    void noPackagesDependOnEachOtherInACircle() {
        slices().matching("io.kestrel.(**)").should().beFreeOfCycles().check(KESTREL);
    }

    /** So that a name in a log line, a stack trace or a conversation means one thing. */
    @Test
    void noTwoClassesOfTheServerShareASimpleName() {
        Map<String, List<String>> byName = KESTREL
                .that(resideInAnyPackage(packages(
                        "model",
                        "protocol",
                        "sequencer",
                        "log",
                        "index",
                        "archive",
                        "consensus",
                        "node",
                        "gateway",
                        "cli")))
                .stream()
                .filter(JavaClass::isTopLevelClass)
                .filter(type -> !type.getSimpleName().equals("package-info"))
                .filter(type ->
                        !type.isAssignableTo(MessageOrBuilder.class) && !type.isAssignableTo(GeneratedFile.class))
                .collect(groupingBy(JavaClass::getSimpleName, mapping(JavaClass::getName, toList())));

        assertThat(byName.values().stream().filter(names -> names.size() > 1)).isEmpty();
    }

    @Test
    void theModelNeedsNoLibrary() {
        noClasses()
                .that()
                .resideInAnyPackage(packages("model"))
                .should()
                .dependOnClassesThat()
                .resideOutsideOfPackages("io.kestrel.model..", "java..", "org.jspecify..")
                .check(KESTREL);
    }

    @Test
    void applicationsNeedNothingOfTheServer() {
        noClasses()
                .that()
                .resideInAnyPackage(packages("client", "tickets", "stadium"))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(packages("sequencer", "log", "index", "archive", "consensus", "node", "gateway"))
                .check(KESTREL);
    }

    /** The one exception writes the files of an old index for a benchmark, and is in no release. */
    @Test
    void onlyTheIndexKnowsRocksDb() {
        noClasses()
                .that()
                .resideOutsideOfPackages(packages("index", "lab.bench.aged"))
                .should()
                .dependOnClassesThat()
                .resideInAPackage("org.rocksdb..")
                .check(KESTREL);
    }

    @Test
    void onlyTheArchivesStoresKnowTheS3Library() {
        noClasses()
                .that()
                .resideOutsideOfPackages(packages("archive.store"))
                .should()
                .dependOnClassesThat()
                .resideInAPackage("software.amazon..")
                .check(KESTREL);
    }

    @Test
    void onlyConsensusKnowsJRaft() {
        noClasses()
                .that()
                .resideOutsideOfPackages(packages("consensus"))
                .should()
                .dependOnClassesThat()
                .resideInAPackage("com.alipay..")
                .check(KESTREL);
    }

    @Test
    void onlyTheMakerOfCertificatesKnowsBouncyCastle() {
        noClasses()
                .that()
                .resideOutsideOfPackages(packages("cli.credentials"))
                .should()
                .dependOnClassesThat()
                .resideInAPackage("org.bouncycastle..")
                .check(KESTREL);
    }

    @Test
    void theSequencerHasNoIoThreadsOrClock() {
        noClasses()
                .that()
                .resideInAnyPackage(packages("sequencer"))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("java.io..", "java.net..", "java.nio.file..", "java.nio.channels..")
                .orShould()
                .dependOnClassesThat(resideInAPackage("java.util.concurrent..").and(not(equivalentTo(TimeUnit.class))))
                .orShould()
                .dependOnClassesThat()
                .belongToAnyOf(Thread.class, Clock.class, InstantSource.class)
                .orShould()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .orShould()
                .callMethod(Instant.class, "now")
                .check(KESTREL);
    }

    /** So that a simulation can run it on one thread, from a seed. */
    @Test
    void thePathOfAnAppendHasItsClockThreadsRandomnessAndPeersFromOutside() {
        noClasses()
                .that()
                .resideInAnyPackage(
                        packages("node.commit", "node.poll", "node.bundle", "node.followup", "node.declined"))
                .should()
                .accessTargetWhere(describe(
                        "the machine's own clock, threads, randomness or sockets", LayeringTest::reachesForTheMachine))
                .check(KESTREL);
    }

    private static boolean reachesForTheMachine(JavaAccess<?> access) {
        String name = access.getTarget().getName();
        String owner = access.getTargetOwner().getSimpleName();
        List<JavaClass> parameters =
                access.getTarget() instanceof CodeUnitAccessTarget called ? called.getRawParameterTypes() : List.of();
        boolean isMade = name.equals("<init>");
        return switch (owner) {
            case "System" -> name.equals("nanoTime") || name.equals("currentTimeMillis");
            case "Instant" -> name.equals("now");
            case "Clock",
                    "InstantSource",
                    "LockSupport",
                    "Executors",
                    "ForkJoinPool",
                    "ThreadLocalRandom",
                    "SecureRandom",
                    "PeerNetwork",
                    "Loop",
                    "FairThreads",
                    "Thread",
                    "Indexer" -> true;
            case "ThreadPoolExecutor", "ScheduledThreadPoolExecutor", "Timer" -> isMade;
            case "Random", "SplittableRandom" -> isMade && parameters.isEmpty();
            case "TimeLimit" -> !name.equals("spend");
            case "Caller" ->
                name.equals("within")
                        || (name.equals("nanosLeft") && parameters.isEmpty())
                        || (name.equals("forAtMost") && parameters.size() == 1);
            case "CompletableFuture" ->
                Set.of("join", "get", "orTimeout", "completeOnTimeout", "delayedExecutor")
                                .contains(name)
                        || (name.endsWith("Async") && !parameters.getLast().isEquivalentTo(Executor.class));
            default -> false;
        };
    }

    @Test
    void theLogReachesItsFilesOnlyThroughPathsSoThatFaultsCanBePutUnderneath() {
        noClasses()
                .that()
                .resideInAnyPackage(packages("log"))
                .should()
                .dependOnClassesThat()
                .belongToAnyOf(
                        File.class,
                        FileInputStream.class,
                        FileOutputStream.class,
                        RandomAccessFile.class,
                        MappedByteBuffer.class)
                .check(KESTREL);
    }

    /** Unlike a HashMap, they probe in a line, so n names that share a hash cost n² comparisons. An event's metadata is few. */
    @Test
    void namesThatClientsChooseStayOutOfTheImmutableSetsAndMaps() {
        noClasses()
                .that(not(equivalentTo(Event.class)))
                .and()
                .resideInAnyPackage(packages("model", "protocol", "sequencer", "index", "gateway"))
                .should()
                .callMethod(Set.class, "copyOf", Collection.class)
                .orShould()
                .callMethod(Map.class, "copyOf", Map.class)
                .orShould()
                .callMethod(Collectors.class, "toUnmodifiableSet")
                .check(KESTREL);
    }

    private static String[] packages(String... modules) {
        return Arrays.stream(modules)
                .map(module -> "io.kestrel." + module + "..")
                .toArray(String[]::new);
    }
}
