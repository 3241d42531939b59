package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.decision.Decision;
import io.kestrel.client.decision.Fact;
import io.kestrel.client.decision.Verdict;
import io.kestrel.model.Append;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Class loading on a crowd of virtual threads can hang the JVM, so calls must load nothing on their caller's thread. */
class CallerClassesTest {
    private static final String CALLER = "caller";

    /** Public, since it runs in another class loader. */
    public static final class Application implements Consumer<String> {
        @Override
        public void accept(String address) {
            try (KestrelClient client = KestrelClient.connect(address)) {
                CompletableFuture.runAsync(() -> call(client), task -> new Thread(task, CALLER).start())
                        .join();
            }
        }

        private static void call(KestrelClient client) {
            Event sold = Event.of("SeatSold", "seat:A1");
            Query seat = Query.tagged("seat:A1");
            client.append(Append.of(sold).withKey("order-1"));
            client.read(Read.of(Selection.events(seat)))
                    .first()
                    .events()
                    .forEach(event -> event.event().tags());
            client.count(seat);
            client.lookUp("order-1");
            client.abandon("order-2");
            Fact<Boolean> taken = Fact.exists(seat);
            client.decide(Decision.given(taken).then(facts -> Verdict.no("taken")));
            client.decide(Decision.toAppend(sold));
            client.status();
            try (Subscription subscription = client.subscribe(seat, Position.START)) {
                subscription.next();
            }
        }
    }

    /** Defines Kestrel's classes afresh, as a process that has just started would. */
    private static final class ColdLoader extends ClassLoader {
        final List<String> loadedByTheCaller = new CopyOnWriteArrayList<>();

        ColdLoader() {
            super(CallerClassesTest.class.getClassLoader());
        }

        @Override
        protected synchronized Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
            if (!name.startsWith("io.kestrel.")) return super.loadClass(name, resolve);
            Class<?> loaded = findLoadedClass(name);
            if (loaded != null) return loaded;
            if (Thread.currentThread().getName().equals(CALLER)) loadedByTheCaller.add(name);
            try (InputStream file = getResourceAsStream(name.replace('.', '/') + ".class")) {
                if (file == null) throw new ClassNotFoundException(name);
                byte[] bytes = file.readAllBytes();
                return defineClass(name, bytes, 0, bytes.length);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    @Test
    @SuppressWarnings("unchecked")
    void theFirstCallsLoadNoClassOfOursOnTheirCallersThread() throws ReflectiveOperationException {
        var loader = new ColdLoader();
        var application = (Consumer<String>)
                loader.loadClass(Application.class.getName()).getConstructor().newInstance();

        try (var cluster = new FakeCluster(1)) {
            application.accept(cluster.nodes.get(0).address);
        }

        assertThat(loader.loadedByTheCaller).isEmpty();
    }
}
