package io.kestrel.lab.cli.simulation;

import io.kestrel.index.api.IndexClosedException;
import io.kestrel.index.api.IndexView;
import io.kestrel.index.api.OutOfTimeException;
import io.kestrel.lab.check.Digests;
import io.kestrel.log.io.PageLoad;
import io.kestrel.model.Query;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Stands between the node and its index. Some tags and keys are cold, and a wrong index has never heard of some. */
record FaultyView(IndexView real, Disk disk, boolean mayRead) implements InvocationHandler {
    static final String ALWAYS_LOST = "overlooked:";

    private static final int LOST_ONE_IN = 2;
    private static final String LOST = "never used";

    /** What the views of one opened index share. */
    static final class Disk {
        private final World world;
        private final Machine machine;
        private final SeededProcess process;
        private final Set<String> loaded = new HashSet<>();
        private long slowUntil;
        private long busyUntil;
        private long nanosARead;
        private long freeAt;
        private boolean isClosed;

        Disk(World world, Machine machine, SeededProcess process) {
            this.world = world;
            this.machine = machine;
            this.process = process;
        }

        /** Its caches are empty too. */
        void slowDown(long nanos) {
            slowUntil = world.time.now() + nanos;
            loaded.clear();
        }

        void readOneAtATime(long eachNanos, long forNanos) {
            nanosARead = eachNanos;
            busyUntil = world.time.now() + forNanos;
            loaded.clear();
        }

        void close() {
            isClosed = true;
        }

        private boolean isCold(String name) {
            int odds = world.plan.coldOdds();
            return odds > 0 && Math.floorMod(Digests.of(name) >> 8, odds) == 0 && !loaded.contains(name);
        }

        private long readNanos() {
            if (world.time.now() < busyUntil) {
                freeAt = Math.min(Math.max(freeAt, world.time.now()) + nanosARead, busyUntil);
                return freeAt - world.time.now();
            }
            return world.time.now() < slowUntil ? world.dice.millis(2, 400) : world.dice.micros(80, 1000);
        }

        private PageLoad loadOf(String name) {
            return new PageLoad() {
                @Override
                public void start() {}

                @Override
                public void finish() {
                    process.pause(readNanos());
                    loaded.add(name);
                }
            };
        }
    }

    static IndexView of(IndexView real, Disk disk) {
        return new FaultyView(real, disk, true).asView();
    }

    private IndexView asView() {
        return (IndexView)
                Proxy.newProxyInstance(FaultyView.class.getClassLoader(), new Class<?>[] {IndexView.class}, this);
    }

    @Override
    public @Nullable Object invoke(Object self, Method method, Object @Nullable [] arguments) throws Throwable {
        if (method.isDefault()) return InvocationHandler.invokeDefault(self, method, arguments);
        disk.process.mayBePreempted();
        if (arguments != null) distort(method.getName(), arguments);
        try {
            Object answer = method.invoke(real, arguments);
            return answer instanceof IndexView other
                    ? new FaultyView(other, disk, mayRead && !method.getName().equals("withoutFileReads")).asView()
                    : answer;
        } catch (InvocationTargetException failure) {
            throw failure.getCause();
        }
    }

    private void distort(String question, Object[] arguments) {
        switch (question) {
            case "count", "find", "newest" -> arguments[0] = ask((Query) arguments[0]);
            case "balance", "sum" -> arguments[0] = ask((String) arguments[0], false);
            case "summarize" -> askInPlace(arguments, 0, true);
            case "summarizeAfter", "summarizeLatest" -> askInPlace(arguments, 1, true);
            case "lookUp" -> askInPlace(arguments, 0, false);
            default -> {}
        }
    }

    private Query ask(Query query) {
        return new Query(query.items().stream()
                .map(item -> new Query.Item(
                        item.types(),
                        item.tags().stream().map(tag -> ask(tag, false)).toList()))
                .toList());
    }

    private void askInPlace(Object[] arguments, int at, boolean isOnePage) {
        var name = new String(
                (byte[]) arguments[at], (int) arguments[at + 1], (int) arguments[at + 2], StandardCharsets.UTF_8);
        byte[] asked = ask(name, isOnePage).getBytes(StandardCharsets.UTF_8);
        arguments[at] = asked;
        arguments[at + 1] = 0;
        arguments[at + 2] = asked.length;
    }

    /** Returns the name that the index is really asked about. */
    private String ask(String name, boolean isOnePage) {
        if (disk.isCold(name)) {
            disk.world.count("index: a look-up was cold");
            if (!mayRead) throw new OutOfTimeException(isOnePage ? disk.loadOf(name) : null);
            disk.process.readDisk(disk.readNanos());
            disk.loaded.add(name);
        }
        if (disk.isClosed) throw new IndexClosedException();
        return disk.machine.hasWrongIndex
                        && (name.startsWith(ALWAYS_LOST) || Math.floorMod(Digests.of(name), LOST_ONE_IN) == 0)
                ? LOST
                : name;
    }
}
