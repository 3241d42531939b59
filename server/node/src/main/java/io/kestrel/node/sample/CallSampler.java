package io.kestrel.node.sample;

import io.kestrel.model.Selection;
import io.kestrel.model.TopReport;
import io.kestrel.protocol.direct.TagRead;
import io.kestrel.sequencer.flat.FlatGroup;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Is shown each call of this node's own clients. Unless somebody is asking what is busiest, that costs one volatile read. */
public final class CallSampler {
    public static final Duration PERIOD = Duration.ofSeconds(1);

    private volatile @Nullable CallSample sample;
    private CompletableFuture<TopReport> report = new CompletableFuture<>();

    /** Samples for one period, which it shares with whoever else asks during that. */
    public CompletableFuture<TopReport> measure(String node) {
        return measure(node, CompletableFuture.delayedExecutor(PERIOD.toNanos(), TimeUnit.NANOSECONDS));
    }

    /** @param atTheEnd runs its task when the period is over */
    public synchronized CompletableFuture<TopReport> measure(String node, Executor atTheEnd) {
        if (sample != null) return report;
        var begun = new CallSample(() -> ThreadLocalRandom.current().nextLong());
        long beganNanos = System.nanoTime();
        sample = begun;
        report = CompletableFuture.supplyAsync(
                () -> {
                    sample = null;
                    return begun.report(node, Duration.ofNanos(System.nanoTime() - beganNanos));
                },
                atTheEnd);
        return report;
    }

    public void append(String token, FlatGroup group) {
        if (!(sample instanceof CallSample current)) return;
        int weight = current.draw();
        if (weight > 0) current.addAppend(token, group, weight);
    }

    public void read(String token, List<Selection> selections) {
        if (!(sample instanceof CallSample current)) return;
        int weight = current.draw();
        if (weight == 0) return;
        List<String> tags = selections.stream()
                .flatMap(selection -> selection.query().items().stream())
                .flatMap(item -> item.tags().stream())
                .limit(CallSample.MOST_TAGS_A_CALL)
                .toList();
        current.addRead(token, tags, weight);
    }

    public void read(String token, TagRead read) {
        if (!(sample instanceof CallSample current)) return;
        int weight = current.draw();
        if (weight == 0) return;
        List<String> tags = new ArrayList<>();
        for (int i = 0; i < read.size(); i++) {
            TagRead.Question question = read.question(i);
            tags.add(new String(read.array(), question.tagOffset(), question.tagLength(), StandardCharsets.UTF_8));
        }
        current.addRead(token, tags, weight);
    }
}
