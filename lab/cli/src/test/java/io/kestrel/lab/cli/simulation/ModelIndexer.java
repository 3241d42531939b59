package io.kestrel.lab.cli.simulation;

import io.kestrel.index.EventIndex;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.api.SyncedLog;
import io.kestrel.index.rocks.IndexStore;
import io.kestrel.lab.check.Promise;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.node.state.AppliedBatches;
import io.kestrel.node.state.AppliedLog;
import io.kestrel.node.state.IndexAudits;
import io.kestrel.node.state.IndexedLog;
import io.kestrel.node.work.Loop;
import io.kestrel.node.work.Runner;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;

/** Feeds a real index, which stays in memory, and shows it through {@link FaultyView}s. An audit takes a while, and puts it right. */
final class ModelIndexer implements IndexAudits, AutoCloseable {
    static final String THREAD = "indexer";

    private static final IndexOptions NEVER_FULL = IndexOptions.SMALL.withMemoryBytes(256 << 20);

    private final World world;
    private final Machine machine;
    private final SeededProcess process;
    private final IndexedLog indexed;
    private final EventIndex index;
    private final AppliedBatches batches;
    private final Runner loop;
    private FaultyView.Disk disk;

    ModelIndexer(World world, Machine machine, SeededProcess process, AppliedLog applied, IndexedLog indexed) {
        this.world = world;
        this.machine = machine;
        this.process = process;
        this.indexed = indexed;
        this.index = EventIndex.openWithoutFlushing(
                noFiles(world.emptyFolder), NEVER_FULL, SyncedLog.endingAt(() -> ChainHead.EMPTY), ChainHead.EMPTY);
        this.batches = new AppliedBatches(applied, ChainHead.EMPTY);
        this.disk = new FaultyView.Disk(world, machine, process);
        this.loop = process.newLoop(THREAD, this::turn, process::fail);
        if (machine.isIndexDisputed) audit();
        loop.start();
    }

    void onApplied() {
        loop.signal();
    }

    FaultyView.Disk disk() {
        return disk;
    }

    private long turn() {
        if (machine.isIndexDisputed) return Loop.UNTIL_SIGNALLED;
        Batch next = batches.next();
        if (next != null) index.add(next);
        if (next != null || indexed.current() == null) indexed.publish(FaultyView.of(index.view(), disk));
        return next == null ? Loop.UNTIL_SIGNALLED : Loop.AGAIN;
    }

    @Override
    public CompletableFuture<Boolean> dispute() {
        indexed.withdrawForAudit();
        if (!machine.isIndexDisputed) {
            machine.isIndexDisputed = true;
            world.count(machine.hasWrongIndex ? "index: a wrong one was audited" : "index: a right one was audited");
            world.tell(() -> machine + " audits its index");
            world.require(
                    Promise.HEALS_BY_ITSELF,
                    world.counts.containsKey(Faults.Kind.WRONG_INDEX.counted()),
                    () -> machine + " was accused, although no index was wrong");
            audit();
        }
        var noted = new CompletableFuture<Boolean>();
        process.run(THREAD, 0, () -> noted.complete(true));
        return noted;
    }

    private void audit() {
        process.run(THREAD, world.dice.millis(5, 1500), () -> {
            disk.close();
            disk = new FaultyView.Disk(world, machine, process);
            machine.hasWrongIndex = false;
            machine.isIndexDisputed = false;
            loop.signal();
        });
    }

    @Override
    public boolean isDisputed() {
        return machine.isIndexDisputed;
    }

    @Override
    public boolean isAuditing() {
        return machine.isIndexDisputed;
    }

    @Override
    public void close() {
        index.close();
    }

    private static IndexStore noFiles(Path folder) {
        var end = (IndexStore.Entries) Proxy.newProxyInstance(
                ModelIndexer.class.getClassLoader(),
                new Class<?>[] {IndexStore.Entries.class},
                (self, method, arguments) ->
                        method.isDefault() ? InvocationHandler.invokeDefault(self, method, arguments) : null);
        return (IndexStore) Proxy.newProxyInstance(
                ModelIndexer.class.getClassLoader(), new Class<?>[] {IndexStore.class}, (self, method, arguments) -> {
                    if (method.isDefault()) return InvocationHandler.invokeDefault(self, method, arguments);
                    return switch (method.getName()) {
                        case "folder" -> folder;
                        case "get" -> ((IndexStore.Decoder<?>) arguments[1]).decode(null);
                        case "scan" -> ((IndexStore.Scan<?>) arguments[2]).over(end);
                        case "remember" -> arguments[0];
                        case "damage", "close", "discardNewFiles" -> null;
                        default -> throw new UnsupportedOperationException(method.getName());
                    };
                });
    }
}
