package io.kestrel.views;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.h2.engine.SessionLocal;
import org.h2.jdbc.JdbcConnection;
import org.h2.mvstore.MVMap;
import org.h2.mvstore.MVStore;
import org.h2.mvstore.RootReference;
import org.h2.mvstore.db.Store;
import org.h2.mvstore.type.StringDataType;

/** A map in an H2 file that can hold a save up, after the tables that were made before it and before the later ones. */
final class SlowSaves extends MVMap<String, String> {
    /** So that H2 saves only when it is told to. */
    static final String NO_OTHER_SAVES = ";WRITE_DELAY=3600000";

    private record Pause(String in, Runnable step) {}

    private static final AtomicReference<Pause> NEXT = new AtomicReference<>();

    private SlowSaves(Map<String, Object> config) {
        super(config, StringDataType.INSTANCE, StringDataType.INSTANCE);
    }

    static Store storeOf(Connection connection) throws SQLException {
        return ((SessionLocal) connection.unwrap(JdbcConnection.class).getSession())
                .getDatabase()
                .getStore();
    }

    static SlowSaves in(Connection connection) throws SQLException {
        return storeOf(connection).getMvStore().openMap("slow", new BasicBuilder<SlowSaves, String, String>() {
            @Override
            protected SlowSaves create(Map<String, Object> config) {
                return new SlowSaves(config);
            }
        });
    }

    /** Copies the file as a crash would leave it now. */
    static void copy(MVStore store, Path to) {
        store.executeFilestoreOperation(() -> {
            try {
                Files.copy(Path.of(store.getFileStore().getFileName()), to, StandardCopyOption.REPLACE_EXISTING);
            } catch (IOException e) {
                throw new IllegalStateException(e);
            }
        });
    }

    /** Another thread has a second for the work, in the middle of a save that a crash follows. It finishes afterwards. */
    void crashInASave(Path image, Runnable work) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        saveWith("setWriteVersion", () -> {
            done.completeAsync(
                    () -> {
                        work.run();
                        return null;
                    },
                    Thread.ofPlatform()::start);
            done.copy().completeOnTimeout(null, 1, SECONDS).join();
        });
        copy(store, image);
        done.orTimeout(TestCluster.PATIENCE.toSeconds(), SECONDS).join();
    }

    /** The saving thread takes the step when the method of that name comes to this map. */
    void saveWith(String method, Runnable step) {
        put("changed", "yes");
        NEXT.set(new Pause(method, step));
        store.commit();
        if (NEXT.getAndSet(null) != null) throw new AssertionError("the save did not come to " + method);
    }

    @Override
    public RootReference<String, String> getRoot() {
        Pause pause = NEXT.get();
        if (pause != null && isIn(pause.in()) && NEXT.compareAndSet(pause, null))
            pause.step().run();
        return super.getRoot();
    }

    private static boolean isIn(String method) {
        return StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals(method)));
    }
}
