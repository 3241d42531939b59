package io.kestrel.lab.torture;

import io.kestrel.cli.local.NodeSpec;
import io.kestrel.lab.bucket.FaultyBucket;
import io.kestrel.lab.bucket.FaultyBucket.Trouble;
import io.kestrel.lab.bucket.TestCredentials;
import io.kestrel.lab.check.HistoryWriter;
import io.kestrel.lab.torture.load.Dice;
import io.kestrel.lab.torture.load.Patience;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The cluster's archive, in a bucket that stalls, fails and damages bytes by turns for the whole round, whatever else is going
 * on. So every other promise is also checked against a bad bucket. It has dice of its own, and is not counted among the hits.
 */
final class BucketFaults implements AutoCloseable {
    /** For so long, a cluster that needs the archive gets only what the bucket's faults let through. */
    static final Duration TIME_WITH_A_BAD_BUCKET = Duration.ofSeconds(10);

    private static final Duration TIME_TO_CATCH_UP = Duration.ofMinutes(2);

    private final Path folder;
    private final FaultyBucket bucket;
    private final Iterator<Turn> turns;
    private final Thread troubles =
            Thread.ofPlatform().name("bucket-faults").daemon().unstarted(this::trouble);
    private volatile boolean calm;

    record Turn(Trouble trouble, int percentOfCalls, Duration length) {}

    BucketFaults(TortureOptions round) throws IOException {
        this(round, turnsFrom(new Dice(Long.reverse(round.seed()))));
    }

    /** @param turns without end */
    BucketFaults(TortureOptions round, Stream<Turn> turns) throws IOException {
        folder = round.folder();
        bucket = new FaultyBucket(folder.resolve("bucket"), round.seed());
        this.turns = turns.iterator();
        TestCredentials.useInThisProcess();
        troubles.start();
    }

    String location() {
        return bucket.location();
    }

    NodeSpec install(NodeSpec spec) {
        return spec.plusJvmFlags(TestCredentials.jvmFlags())
                .plusArguments("--archive", bucket.location())
                .plusArguments("--archive-interval-ms", "500", "--archive-checkpoint-seconds", "10");
    }

    /** Ends the bucket's faults, and makes the {@link ArchiveCheck}. */
    void check(
            Supplier<Optional<String>> hashOfTheLog,
            Set<ArchiveCheck.IndexFile> damaged,
            HistoryWriter history,
            Consumer<String> narrator) {
        calm();
        new ArchiveCheck(bucket, folder.resolve("bucket"), folder.resolve("restored"), history::observe, narrator)
                .run(hashOfTheLog, TIME_TO_CATCH_UP, damaged);
    }

    boolean isTroubled() {
        return bucket.trouble() != Trouble.NONE;
    }

    /** The bucket is well until its next turn is due. */
    void endThisTurn() {
        bucket.heal();
    }

    private static Stream<Turn> turnsFrom(Dice dice) {
        return Stream.generate(() -> dice.shuffled(List.of(Trouble.values())))
                .flatMap(List::stream)
                .map(trouble -> new Turn(
                        trouble,
                        dice.percent(40) ? 100 : dice.between(10, 60),
                        // Some stalls outlast a call's time limit, so that an upload arrives after it was given up.
                        Duration.ofMillis(dice.between(1_000, trouble == Trouble.STALLS ? 14_000 : 6_000))));
    }

    private void trouble() {
        while (!calm) {
            Turn turn = turns.next();
            bucket.suffer(turn.trouble(), turn.percentOfCalls());
            Patience.within(turn.length(), () -> calm);
        }
        bucket.heal();
    }

    private void calm() {
        calm = true;
        Patience.within(TIME_TO_CATCH_UP, () -> !troubles.isAlive());
    }

    @Override
    public void close() {
        calm();
        bucket.close();
    }
}
