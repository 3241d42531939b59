package io.kestrel.cli.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The classes that the node of a training initialised, in a list beside its {@link AotCache}. The JVM uses a method's recorded
 * profile only once every class that its compiled code met has been initialised. A follower would not come to that before it
 * led, so a node initialises them all as it starts. See journal/new-leader.md.
 */
public final class TrainedClasses {
    private static final Logger LOG = LoggerFactory.getLogger(TrainedClasses.class);
    private static final String PROPERTY = "kestrel.trainedClasses";
    private static final Pattern LOGGED = Pattern.compile("Initializing '([\\w/$]+)'");

    /** RocksDB's would load its native library before the index can say from where. They are the same in every role. */
    private static final Pattern LEFT_OUT = Pattern.compile("(org\\.rocksdb|io\\.kestrel\\.index\\.rocks)\\..*");

    private TrainedClasses() {}

    public static Path beside(Path cache) {
        return cache.resolveSibling(cache.getFileName() + ".classes");
    }

    /** Makes a JVM write the log that {@link #in} reads. */
    public static String recordingFlag(Path log) {
        return "-Xlog:class+init=info:file=\"" + log + "\":none:filecount=0";
    }

    /** In their order, since one class may set a property that a later one reads. */
    public static List<String> in(Path log) throws IOException {
        try (Stream<String> lines = Files.lines(log)) {
            return lines.map(LOGGED::matcher)
                    .filter(Matcher::find)
                    .map(found -> found.group(1).replace('/', '.'))
                    .filter(LEFT_OUT.asMatchPredicate().negate())
                    .toList();
        }
    }

    static String flagFor(Path cache) {
        return "-D" + PROPERTY + "=" + beside(cache);
    }

    /** Before the node has other threads, with which initialisers could deadlock. A missing or damaged list costs only speed. */
    public static void initialize() {
        if (!(System.getProperty(PROPERTY) instanceof String list)) return;
        try {
            initialize(Files.readAllLines(Path.of(list)));
        } catch (IOException e) {
            LOG.debug("Classes are initialised as they are needed", e);
        }
    }

    static void initialize(List<String> names) {
        for (String name : names) {
            try {
                Class.forName(name);
            } catch (ClassNotFoundException | LinkageError e) {
                // It was made at run time, as a proxy is, or is for something that this machine lacks.
                LOG.debug("{} is left out: {}", name, e.toString());
            }
        }
    }
}
