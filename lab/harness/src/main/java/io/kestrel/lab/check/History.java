package io.kestrel.lab.check;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.util.JsonRecyclerPools;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/** The facts of a run. */
sealed interface History {
    String LOG_FILE = "log.jsonl.gz";
    String CALLS_PREFIX = "calls-";
    /** By default each thread keeps buffers of its own, and here each errand is a thread. */
    ObjectMapper JSON = new ObjectMapper(JsonFactory.builder()
            .recyclerPool(JsonRecyclerPools.newConcurrentDequePool())
            .build());

    void forEachLogged(Consumer<Fact.Logged> action);

    /** Everything but the log, perhaps on several threads at once. */
    void forEachFact(Consumer<Fact> action) throws IOException;

    record Kept(List<Fact> facts) implements History {
        @Override
        public void forEachLogged(Consumer<Fact.Logged> action) {
            for (Fact fact : facts) {
                if (fact instanceof Fact.Logged event) action.accept(event);
            }
        }

        @Override
        public void forEachFact(Consumer<Fact> action) {
            for (Fact fact : facts) {
                if (!(fact instanceof Fact.Logged)) action.accept(fact);
            }
        }
    }

    /** A folder of gzipped files with one JSON {@link Fact} a line. It is streamed, never held in memory. */
    record Saved(Path folder) implements History {
        @Override
        public void forEachLogged(Consumer<Fact.Logged> action) {
            read(folder.resolve(LOG_FILE), fact -> action.accept((Fact.Logged) fact));
        }

        @Override
        public void forEachFact(Consumer<Fact> action) throws IOException {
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
}
