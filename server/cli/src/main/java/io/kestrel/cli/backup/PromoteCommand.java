package io.kestrel.cli.backup;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.kestrel.archive.Archive;
import io.kestrel.archive.ArchiveException;
import io.kestrel.archive.store.ArchiveLocation;
import io.kestrel.archive.store.ObjectStore;
import io.kestrel.cli.common.Address;
import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.common.Output;
import io.kestrel.cli.importing.RulesChoice;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.model.Rule;
import io.kestrel.node.archive.ReplacedArchive;
import io.kestrel.node.promotion.Promotion;
import io.kestrel.node.tree.FollowedAt;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "promote",
        sortOptions = false,
        description = {
            "Turn a stopped read replica's folder into a voter's of a new cluster.",
            "For when the voters' region is lost. The log and the index stay in place, with rules, keys, follow-ups and consumers. The cluster gets a new history id, so old voters cannot join it."
        },
        footer = """
        Example:
          kestrel promote --data /var/lib/kestrel --archive s3://acme/tickets --old-voters-stopped \\
              --lost-at 2027-01-05T09:30:00Z --rules rules.jsonl
              on every replica that is to vote; then start them with --voters, and run 'kestrel init' once""")
@SuppressWarnings("NullAway.Init")
public final class PromoteCommand implements Runnable {
    private static final int CONNECT_MILLIS = 2_000;

    /** Allows for a rounded time, and for a replica that notes only now and then that it follows. */
    private static final Duration LONGEST_SILENCE = Duration.ofMinutes(1);

    @Option(names = "--data", required = true, paramLabel = "DIR", description = "The read replica's data folder.")
    Path data;

    @Option(
            names = "--archive",
            paramLabel = "PLACE",
            description = "The old cluster's archive, for what the folder lacks: " + ArchiveLocation.FORMS + ".")
    @Nullable
    ArchiveLocation archive;

    @Option(
            names = "--old-voters-stopped",
            description = "Confirm that the old voters are stopped, and will never be started again.")
    boolean oldVotersStopped;

    @Option(
            names = "--lost-at",
            paramLabel = "TIME",
            description =
                    "When the cluster last served, as in 2027-01-05T09:30:00Z. A replica that fell silent earlier is refused.")
    @Nullable
    OffsetDateTime lostAt;

    @Option(
            names = "--rehearsal",
            description = "Or leave the old cluster running. No client or reader of it will follow the new one.")
    boolean rehearsal;

    @Option(
            names = "--addresses-reused",
            description = "Go on though something listens at an old voter's address, since that is no old voter.")
    boolean addressesReused;

    @Option(
            names = "--revive",
            description =
                    "Go on though the old voters had given up this replica's history, or it fell silent before --lost-at.")
    boolean revive;

    @Option(
            names = "--through",
            paramLabel = "POSITION",
            description = "Take nothing after this from the archive, as when that has a gap.")
    @Nullable
    Long through;

    @Mixin
    RulesChoice rulesChoice = new RulesChoice();

    @Mixin
    Output output = new Output();

    private final Job job = new Job();

    @Override
    public void run() {
        if (oldVotersStopped && rehearsal)
            throw CommandFailure.invalid("Give either --old-voters-stopped or --rehearsal.");
        if (through != null && through < 0) throw CommandFailure.invalid("--through must be 0 or more.");
        job.run(output, Objects.requireNonNullElse(archive, new ArchiveLocation.Folder(data)), this::promote);
    }

    private void promote() throws IOException {
        List<Rule> rules = rulesChoice.read();
        try (Promotion promotion = Promotion.of(data)) {
            if (!rehearsal) requireStopped(promotion.replica().voters());
            if (!rehearsal && !revive && promotion.isSuperseded()) throw givenUp();
            if (!rehearsal) rulesChoice.requireMade();
            Instant limit = rehearsal || revive ? null : earliestNews();
            try (ObjectStore store = archive == null ? null : archive.open()) {
                Archive source = store == null ? null : archiveIn(store);
                if (!rehearsal && !revive && source != null && source.isReplaced()) throw givenUp();
                ChainHead archived = source == null
                        ? ChainHead.EMPTY
                        : source.log().end().lastListed().chain();
                if (limit != null) promotion.goOnOnlyIf(own -> requireNewsSince(limit, own, archived));
                if (source != null) job.begin("checking the log, and fetching", archived.position());
                Promotion.Outcome outcome = promotion.run(
                        source, Objects.requireNonNullElse(through, Long.MAX_VALUE), !rehearsal, rules, job::reached);
                if (source != null && archive != null && !rehearsal)
                    ReplacedArchive.remember(data, archive, source.history());
                if (rehearsal) ReplacedArchive.forget(data);
                report(outcome, promotion.replica().history());
                if (!outcome.gaps().isEmpty()) throw incomplete(outcome.gaps());
            }
        } catch (DamagedLogException damage) {
            throw new CommandFailure(
                    ExitCode.FAILED,
                    "The log in %s is damaged: %s. Promote another replica, or use 'kestrel restore'."
                            .formatted(data, damage.getMessage()));
        }
    }

    private CommandFailure givenUp() {
        return new CommandFailure(
                ExitCode.FAILED,
                data
                        + " holds a history that its voters had given up, as in a restore or a promotion, so it lacks all that they have committed since. "
                        + "Nothing was changed. Use 'kestrel restore' on the cluster's newest archive. To go back to this history on purpose, add --revive.");
    }

    private Instant earliestNews() {
        if (lostAt != null) return lostAt.toInstant().minus(LONGEST_SILENCE);
        throw CommandFailure.invalid(
                "A replica cannot know how much it has missed. Nothing was changed. Add --lost-at with the time at which the cluster "
                        + "last served, as in 2027-01-05T09:30:00Z.");
    }

    /** A replica that was down or cut off cannot know what it has missed, even a restore. The operator knows when the cluster ended. */
    private void requireNewsSince(Instant limit, ChainHead own, ChainHead archived) {
        Instant followed = new FollowedAt(data).readFor(own.position());
        if (followed != null && !followed.isBefore(limit)) return;
        if (Math.max(own.timestampMillis(), archived.timestampMillis()) >= limit.toEpochMilli()) return;
        String silence = followed == null
                ? "does not say when it last followed its cluster, or has lost events since"
                : "last followed its cluster at " + followed.truncatedTo(ChronoUnit.SECONDS);
        throw new CommandFailure(
                ExitCode.FAILED,
                ("%s %s, and no archive reaches --lost-at. So it may lack later sales, and would not know of a restore or a promotion. "
                                + "Nothing was changed. Give --archive, promote another replica, or use 'kestrel restore' on the cluster's newest "
                                + "archive. To give up whatever came later, add --revive.")
                        .formatted(data, silence));
    }

    private CommandFailure incomplete(List<String> gaps) {
        return new CommandFailure(
                ExitCode.FAILED,
                ("But %s lacks a part of the log: it has a gap %s. Run this again with an --archive that has those entries. Or "
                                + "found the cluster together with another replica that has them, and run 'kestrel verify'. Copies of this folder cannot repair it.")
                        .formatted(data, String.join(", and ", gaps)));
    }

    private static Archive archiveIn(ObjectStore store) throws IOException {
        if (Archive.ofAnyHistory(Archive.Kind.CLUSTER, store, RestoreCommand.TIMEOUT) instanceof Archive found)
            return found;
        throw new ArchiveException(
                "No cluster keeps its archive there, and a copy by 'kestrel backup' cannot continue a replica's log. Correct --archive, or leave it out.");
    }

    /** Silence proves nothing, since the link between the regions may be all that has failed. So the word is needed too. */
    private void requireStopped(List<String> voters) {
        if (!oldVotersStopped) {
            throw CommandFailure.invalid(
                    ("If the old voters still run, two clusters will sell the same seats. They were last at %s. Make sure that they are "
                                    + "stopped and cannot restart, and then add --old-voters-stopped. For a trial, add --rehearsal.")
                            .formatted(String.join(", ", voters)));
        }
        if (addressesReused) return;
        List<String> listening =
                voters.parallelStream().filter(PromoteCommand::isListening).toList();
        if (listening.isEmpty()) return;
        throw new CommandFailure(
                ExitCode.FAILED,
                "An old voter still listens at %s. Nothing was changed. Stop it, or add --addresses-reused if that is something else."
                        .formatted(String.join(", ", listening)));
    }

    private static boolean isListening(String voter) {
        if (voter.isEmpty()) return false;
        Address address = Address.parse(voter);
        try (var socket = new Socket()) {
            socket.connect(new InetSocketAddress(address.host(), address.port()), CONNECT_MILLIS);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private void report(Promotion.Outcome outcome, UUID parent) {
        ChainHead head = outcome.head();
        long newer = head.position() - outcome.heldBefore();
        String source = archive == null
                ? "No archive was given, though one may hold later events"
                : "The archive added the last %,d".formatted(newer);
        output.result(
                () ->
                        ("Promoted %,d events%s. %s. Do the same on every other replica that is to vote. Then start them with --voters "
                                        + "in place of --replica-of and a new place for --archive, and run 'kestrel init' once.")
                                .formatted(head.position(), RestoreCommand.lastStampOf(head), source),
                () -> JsonNodeFactory.instance
                        .objectNode()
                        .put("head", head.position())
                        .put("hash", head.hash().toString())
                        .put("newerFromArchive", newer)
                        .put("parent", parent.toString()));
    }
}
