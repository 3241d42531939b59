package io.kestrel.node;

import io.kestrel.log.segment.SegmentFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Every kind of file that a data folder can hold. {@link DamageMatrixTest} fails when it meets any other. */
enum FileKind {
    IDENTITY(Worth.NEEDED, "identity"),
    VOTE(Worth.NEEDED, "vote(-copy)?"),
    CHECKPOINT(Worth.OPTIONAL, "checkpoint-[ab]"),
    FORMAT(Worth.OPTIONAL, "format(-copy)?"),
    REPLICA(Worth.OPTIONAL, "replica"),
    LINEAGE(Worth.OPTIONAL, "lineage"),
    /** A copy, which each start writes again if it differs. */
    LINEAGE_LEFT(Worth.NONE, "lineage-left"),
    FOUNDING_RESTORES(Worth.OPTIONAL, "founding-restores"),
    ARCHIVE_SEEN(Worth.OPTIONAL, "archive-seen"),
    BEHIND_ARCHIVE(Worth.OPTIONAL, "behind-archive"),
    /** In a folder that has a history, these three are only what a crash has left. */
    RESTORED(Worth.NONE, "restored(-copy)?"),
    RESTORE_ID(Worth.NONE, "restore-id(-copy)?"),
    IMPORT(Worth.NONE, "import/.*"),
    LOCK(Worth.NONE, "lock"),
    /** The other voters tell of a step too. */
    CLOCK(Worth.NONE, "clock"),
    PLACED(Worth.NONE, "(log/)?placed(-.*)?|synced"),

    /** Without it, a promotion asks. */
    FOLLOWED_AT(Worth.NONE, "followed-at"),
    MOST_REPLICAS(Worth.NONE, "(most|known)-replicas"),
    SCRUB_PLACE(Worth.NONE, "scrub-place"),

    LAST_SEGMENT(Worth.NEEDED, "log/[0-9-]+\\.log"),
    PLAIN_SEGMENT(Worth.NEEDED, "log/[0-9-]+\\.log"),
    COMPRESSED_SEGMENT(Worth.NEEDED, "log/[0-9-]+\\.log"),
    OFFSETS(Worth.NEEDED, "log/[0-9-]+\\.offsets"),
    OWNER(Worth.OPTIONAL, "log/owner"),
    OWNED(Worth.NONE, "log/owned"),
    SEALS(Worth.OPTIONAL, "log/seals"),
    REDO(Worth.OPTIONAL, "log/redo"),
    LOST(Worth.OPTIONAL, "log/lost"),
    /** Any one of its three slots will do, and a power cut may tear one. */
    SYNCED(Worth.NONE, "log/synced"),
    OUTLINE(Worth.OPTIONAL, "log/outline"),
    /** Only until there is an outline. Each row has its own checksum, and a power cut may tear one. */
    DIGESTS(Worth.NONE, "log/digests"),
    RESERVE(Worth.NONE, "log/reserve"),

    INDEX_CURRENT(Worth.NEEDED, "index/CURRENT"),
    INDEX_MANIFEST(Worth.NEEDED, "index/MANIFEST-[0-9]+"),
    INDEX_TABLE(Worth.NEEDED, "index/[0-9]+\\.sst"),
    INDEX_TAGS(Worth.OPTIONAL, "index/[0-9a-f-]+[.]tags"),
    INDEX_KEYS_MANIFEST(Worth.OPTIONAL, "index/keys/manifest"),
    INDEX_KEYS_PAGE(Worth.OPTIONAL, "index/keys/[0-9]+[.]page"),
    INDEX_KEYS_JOURNAL(Worth.OPTIONAL, "index/keys/[0-9]+[.]journal"),
    INDEX_IDENTITY(Worth.NONE, "index/IDENTITY"),
    INDEX_OPTIONS(Worth.NONE, "index/OPTIONS-[0-9]+"),
    INDEX_EXCUSED(Worth.NONE, "index/excused"),
    INDEX_CHECKED(Worth.NONE, "index/(checked|disputed)"),
    INDEX_RECORD(Worth.NONE, "index/checked-files(\\.new)?"),
    INDEX_AUDIT_PLACE(Worth.NONE, "index/(audit|tags)-place(\\.new)?"),
    INDEX_AUDITED(Worth.NONE, "index/audited(\\.tmp)?/.*"),
    INDEX_DEMAND(Worth.NONE, "index/tags-demand"),
    INDEX_LOCK(Worth.NONE, "index/LOCK"),
    /** It stays empty, since files are ingested whole. */
    INDEX_WRITE_AHEAD_LOG(Worth.NONE, "index/[0-9]+\\.log"),
    INDEX_DIARY(Worth.NONE, "index/LOG(\\.old\\..*)?"),

    DRAFT(Worth.NONE, "(log/|index/keys/)?[^/]+\\.new"),
    STAGED(
            Worth.NONE,
            "(log[./]incoming|index\\.(incoming|exports|archiving|deleted)|index/staging)/.*|index/.*\\.dbtmp|index/.*[.]tags[.]new"),
    EVIDENCE(Worth.NONE, "(cut|damaged|log/damaged|index/keys/damaged|index\\.damaged)/.*|index/.*[.]tags[.]damaged");

    enum Worth {
        /** Damage must be reported, kept and healed, and so must its absence. */
        NEEDED,
        /** The same, but a sound folder may lack it. */
        OPTIONAL,
        /** Nothing depends on its bytes, so the node need only carry on. */
        NONE
    }

    final Worth worth;

    @SuppressWarnings("ImmutableEnumChecker")
    private final Pattern names;

    FileKind(Worth worth, String names) {
        this.worth = worth;
        this.names = Pattern.compile(names);
    }

    static boolean isKnown(Path name) {
        return Arrays.stream(values())
                .anyMatch(kind -> kind.names.matcher(name.toString()).matches());
    }

    boolean isSegment() {
        return this == LAST_SEGMENT || this == PLAIN_SEGMENT || this == COMPRESSED_SEGMENT;
    }

    /** The first by name. */
    Optional<Path> findIn(Path folder) {
        return allIn(folder).stream().findFirst();
    }

    List<Path> allIn(Path folder) {
        List<Path> files = filesIn(folder).stream()
                .filter(file ->
                        names.matcher(folder.relativize(file).toString()).matches())
                .toList();
        if (!isSegment() || files.isEmpty()) return files;
        if (this == LAST_SEGMENT) return List.of(files.getLast());
        return files.subList(0, files.size() - 1).stream()
                .filter(file -> isCompressed(file) == (this == COMPRESSED_SEGMENT))
                .toList();
    }

    /** Sorted. The node may be running. */
    static List<Path> filesIn(Path folder) {
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.sorted()
                    .flatMap(entry -> Files.isDirectory(entry)
                            ? filesIn(entry).stream()
                            : Stream.of(entry).filter(Files::isRegularFile))
                    .toList();
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean isCompressed(Path segment) {
        try (var file = SegmentFile.open(segment)) {
            return file.isCompressed();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
