package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.local.LocalNode;
import io.kestrel.lab.net.FaultyNetwork;
import io.kestrel.lab.net.Link;
import io.kestrel.model.Consistency;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A cluster behind proxies, with so long a log that a node catches up by copying files. */
abstract class CopiedFilesFixture extends RealProcessTest {
    static final Pattern INDEX_COPY =
            Pattern.compile("Copying the index of (\\w+): (\\d+) of its (\\d+) bytes are missing");

    final FaultyNetwork network = closedAfterwards(new FaultyNetwork());

    static void damage(File file) throws IOException {
        try (var open = new RandomAccessFile(file, "rw")) {
            open.seek(open.length() / 2);
            open.writeLong(0x1234_5678_9ABC_DEF0L);
        }
    }

    FaultyNetwork.Trouble slowDown(LocalNode node, int millisPerChunk) {
        int index = node.spec().number() - 1;
        return network.disturb((_, to) -> to == index, Link.delayed(millisPerChunk));
    }

    /** Counts from 1, in the output of the node's latest process. */
    static MatchResult awaitLine(Pattern line, LocalNode node, int number) {
        await(
                line + " in the output",
                () -> line.matcher(node.output()).results().count() >= number);
        return line.matcher(node.output()).results().toList().get(number - 1);
    }

    static MatchResult awaitCopy(LocalNode node) {
        return awaitLine(INDEX_COPY, node, 1);
    }

    /** The tags of some old and new events must each find what they find on a voter that indexed the log itself. */
    void assertAnswersLikeTheLog(LocalNode node, Buyers buyers) {
        buyers.close();
        LocalNode other = cluster.allBut(node).stream()
                .filter(LocalNode::isAlive)
                .findFirst()
                .orElseThrow();
        long head = count(other, Query.ALL);
        for (long after : List.of(0L, head / 2, head - 20)) {
            List<StoredEvent> page = pageAfter(other, after);
            assertThat(pageAfter(node, after)).isEqualTo(page);
            for (String tag : page.stream()
                    .flatMap(stored -> stored.event().tags().stream())
                    .toList())
                assertThat(count(node, Query.tagged(tag))).isPositive().isEqualTo(count(other, Query.tagged(tag)));
        }
    }

    List<StoredEvent> pageAfter(LocalNode node, long position) {
        return at(node).read(
                        Selection.events(Query.ALL).after(Position.of(position)).limit(20), Consistency.FRESH)
                .first()
                .events();
    }

    long count(LocalNode node, Query query) {
        return at(node).read(Selection.count(query), Consistency.FRESH).first().count();
    }

    static String healing(LocalNode node, String figure) {
        var healing = (Map<?, ?>) node.await("answering", _ -> true).details().get("healing");
        return String.valueOf(Objects.requireNonNull(healing).get(figure));
    }

    static long bytesIn(LocalNode node, String folder) {
        return filesIn(node, folder).mapToLong(File::length).sum();
    }

    static Stream<File> filesIn(LocalNode node, String folder) {
        return Stream.ofNullable(node.dataDir().resolve(folder).toFile().listFiles())
                .flatMap(Stream::of);
    }
}
