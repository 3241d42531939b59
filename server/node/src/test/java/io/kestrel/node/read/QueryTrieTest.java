package io.kestrel.node.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import io.kestrel.node.read.QueryTrie.Vertex;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class QueryTrieTest {
    private static final int EVENTS = 10_000;

    @Test
    void aRoundKeepsABoundedNumberOfMatchesAndSaysWhoseAreMissing() {
        var trie = new QueryTrie<String>();
        String[] tags = IntStream.range(0, 64).mapToObj(i -> "tag" + i).toArray(String[]::new);
        for (String tag : tags) {
            trie.add(new Query.Item(List.of(), List.of(tag)), tag);
            trie.add(new Query.Item(List.of("A"), List.of(tag)), tag);
        }

        List<Vertex<String>> ends = trie.match(List.of(batchOf(EVENTS, tags)));

        assertThat(ends.stream().mapToInt(Vertex::matchCount).sum()).isLessThanOrEqualTo(1 << 20);
        assertThat(ends).hasSize(128).allMatch(end -> end.lostMatches() || end.matchCount() == EVENTS);
        assertThat(trie.match(List.of(batchOf(1, tags)))).hasSize(128).noneMatch(Vertex::lostMatches);
    }

    @Test
    void removingThousandsOfItemsHidesNoneOfTheOthers() {
        var trie = new QueryTrie<String>();
        List<String> tags = IntStream.range(0, EVENTS).mapToObj(i -> "tag" + i).toList();
        var ends = tags.stream()
                .map(tag ->
                        trie.add(new Query.Item(List.of(), List.of(tag)), tag).getFirst())
                .toList();
        for (int time = 0; time < 2; time++) {
            for (int i = 0; i < EVENTS; i += 2) trie.remove(ends.get(i), tags.get(i));
        }

        for (int i = 0; i < EVENTS; i++) {
            assertThat(trie.match(List.of(batchOf(1, new String[] {"unwanted", tags.get(i)}))))
                    .as(tags.get(i))
                    .isEqualTo(i % 2 == 0 ? List.of() : List.of(ends.get(i)));
        }
    }

    private static Batch batchOf(int events, String[] tags) {
        var append = EncodedAppend.of("key", Collections.nCopies(events, Event.of("A", tags)));
        return Batch.seal(ChainHead.EMPTY, 1, 0, List.of(append));
    }
}
