package io.kestrel.lab.check;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.util.JsonRecyclerPools;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/** A saved run: a folder of gzipped files with one JSON {@link Fact} a line. It is streamed, never held in memory. */
record History(Path folder) {
    static final String LOG_FILE = "log.jsonl.gz";
    static final String CALLS_PREFIX = "calls-";
    /** By default each thread keeps buffers of its own, and here each errand is a thread. */
    static final ObjectMapper JSON = new ObjectMapper(JsonFactory.builder()
            .recyclerPool(JsonRecyclerPools.newConcurrentDequePool())
            .build());

    void forEachLogged(Consumer<Fact.Logged> action) {
        read(folder.resolve(LOG_FILE), fact -> action.accept((Fact.Logged) fact));
    }

    /** Everything but the log, on several threads at once. */
    void forEachFact(Consumer<Fact> action) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            files.filter(file -> file.getFileName().toString().startsWith(CALLS_PREFIX)).toList().parallelStream()
                    .forEach(file -> read(file, action));
        }
    }

    private static void read(Path file, Consumer<Fact> action) {
        try (var in = new GZIPInputStream(Files.newInputStream(file), 1 << 16);
                MappingIterator<Fact> facts = JSON.readerFor(Fact.class).readValues(in)) {
            while (facts.hasNextValue()) action.accept(facts.nextValue());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + file, e);
        }
    }
}
