package io.kestrel.node.read;

import io.kestrel.log.batch.Batch;
import io.kestrel.model.Query;
import java.io.*;
import java.lang.management.ManagementFactory;
import java.util.*;

/** Matches a file of MakeBatches against subscriptions to its first 133 shows, which is one voter's share. */
public class MatchCosts {
    public static void main(String[] args) throws Exception {
        var in = new DataInputStream(new FileInputStream(args[0]));
        var trie = new QueryTrie<String>();
        Set<String> shows = new HashSet<>();
        long nanos = 0, matches = 0;
        for (int n = 0; n < 12_000; n++) {
            Batch batch = Batch.parse(in.readNBytes(in.readInt()));
            for (long p = batch.firstPosition(); p <= batch.lastPosition() && shows.size() < 133; p++)
                for (String tag : batch.event(p).event().tags())
                    if (tag.startsWith("show:") && shows.add(tag)) trie.add(new Query.Item(List.of(), List.of(tag)), tag);
            long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            for (var end : trie.match(List.of(batch))) matches += end.matchCount();
            if (n >= 2000) nanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
        }
        System.out.printf("%.3f us an append; %d matches%n", nanos / 1e3 / 10_000 / 240, matches);
    }
}
