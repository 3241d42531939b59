package io.kestrel.lab.check;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;

/** Writes a {@link History}. Any thread may record; calls spread over several files, so that none is a bottleneck. */
public final class HistoryWriter implements AutoCloseable {
    private static final int CALL_FILES = 8;

    private final long originNanos = System.nanoTime();
    private final OutputStream log;
    private final List<OutputStream> calls = new ArrayList<>();

    public HistoryWriter(Path folder) throws IOException {
        Files.createDirectories(folder);
        log = open(folder.resolve(History.LOG_FILE));
        for (int i = 0; i < CALL_FILES; i++) calls.add(open(folder.resolve(History.CALLS_PREFIX + i + ".jsonl.gz")));
    }

    /** Microseconds since the history began. */
    public long now() {
        return (System.nanoTime() - originNanos) / 1_000;
    }

    public void record(Fact fact) {
        OutputStream file = fact instanceof Fact.Logged
                ? log
                : calls.get(ThreadLocalRandom.current().nextInt(CALL_FILES));
        try {
            byte[] line = History.JSON.writeValueAsBytes(fact);
            synchronized (file) {
                file.write(line);
                file.write('\n');
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot record the history", e);
        }
    }

    public void observe(Promise promise, boolean held, String detail) {
        record(new Fact.Observed(promise, held, now(), detail));
    }

    @Override
    public void close() throws IOException {
        log.close();
        for (OutputStream file : calls) {
            synchronized (file) {
                file.close();
            }
        }
    }

    private static OutputStream open(Path file) throws IOException {
        return new BufferedOutputStream(new QuickGzip(Files.newOutputStream(file)), 1 << 16);
    }

    private static final class QuickGzip extends GZIPOutputStream {
        QuickGzip(OutputStream out) throws IOException {
            super(out, 1 << 16);
            def.setLevel(Deflater.BEST_SPEED);
        }
    }
}
