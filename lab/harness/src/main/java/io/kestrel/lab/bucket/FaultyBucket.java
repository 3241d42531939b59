package io.kestrel.lab.bucket;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.kestrel.archive.store.ArchiveLocation;
import io.kestrel.archive.store.ObjectStore;
import io.kestrel.log.compress.ByteSource;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Serves a folder as an S3 bucket on the loopback address, well or badly. It checks no signature. */
public final class FaultyBucket implements AutoCloseable {
    private static final String ROOT = "/archive";
    /** Far fewer than S3's thousand, so that short runs turn pages too. */
    private static final int PAGE_NAMES = 20;

    public enum Trouble {
        NONE,
        /** A call gets no answer until the trouble ends. It is carried out then, long after its caller may have given up. */
        STALLS,
        /** A call gets an error, before or after it has been carried out, or its answer breaks off. */
        FAILS,
        /** One bit of a request's or an answer's body is flipped. */
        DAMAGES
    }

    private record Answer(int status, byte[] body) {
        static Answer error(int status, String code, String message) {
            return xml(status, "<Error><Code>%s</Code><Message>%s</Message></Error>".formatted(code, message));
        }

        static Answer xml(int status, String text) {
            return new Answer(status, text.getBytes(StandardCharsets.UTF_8));
        }
    }

    private final ObjectStore files;
    private final HttpServer server;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final Random random;
    private final Map<Trouble, Integer> struck = new ConcurrentHashMap<>();
    private final Queue<String> keysEverPut = new ConcurrentLinkedQueue<>();
    private volatile Trouble trouble = Trouble.NONE;
    private volatile int percent;
    private volatile Duration distance = Duration.ZERO;

    public FaultyBucket(Path folder, long seed) throws IOException {
        files = new ArchiveLocation.Folder(folder).open();
        random = new Random(seed);
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 128);
        server.createContext(ROOT, this::handle);
        server.setExecutor(threads);
        server.start();
    }

    public String location() {
        return "s3:/" + ROOT + "?endpoint=http://127.0.0.1:"
                + server.getAddress().getPort();
    }

    /** Strikes so many of a hundred calls from now on. */
    public void suffer(Trouble next, int percentOfCalls) {
        percent = percentOfCalls;
        trouble = next;
    }

    /** Every call takes so long from now on. */
    public void moveAway(Duration perCall) {
        distance = perCall;
    }

    public Trouble trouble() {
        return trouble;
    }

    public void heal() {
        trouble = Trouble.NONE;
    }

    public int callsStruckBy(Trouble kind) {
        return struck.getOrDefault(kind, 0);
    }

    /** Also those that have been deleted since. */
    public List<String> keysEverPut() {
        return List.copyOf(keysEverPut);
    }

    @Override
    public void close() {
        heal();
        server.stop(0);
        threads.close();
    }

    private void handle(HttpExchange call) throws IOException {
        try (call) {
            Trouble now = random.nextInt(100) < percent ? trouble : Trouble.NONE;
            struck.merge(now, 1, Integer::sum);
            while (now == Trouble.STALLS && trouble == now) LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
            LockSupport.parkNanos(distance.toNanos());
            byte[] request = call.getRequestBody().readAllBytes();
            if (now == Trouble.DAMAGES) flipABit(request);
            // Real servers repeat parts of a request too, and those must not reach a log.
            Answer error =
                    Answer.error(500, "InternalError", call.getRequestHeaders().getFirst("Authorization"));
            int failure = now == Trouble.FAILS ? random.nextInt(3) : -1;
            Answer answer = failure == 0 ? error : carryOut(call, request);
            if (failure == 1) answer = error;
            if (now == Trouble.DAMAGES) flipABit(answer.body);
            if (failure == 2 && answer.body.length == 0) return;
            call.sendResponseHeaders(answer.status, answer.body.length == 0 ? -1 : answer.body.length);
            if (answer.body.length > 0)
                call.getResponseBody().write(answer.body, 0, answer.body.length / (failure == 2 ? 2 : 1));
        }
    }

    private Answer carryOut(HttpExchange call, byte[] body) throws IOException {
        String key = call.getRequestURI().getPath().substring(ROOT.length()).replaceFirst("^/", "");
        if (key.contains("..")) return Answer.error(400, "InvalidArgument", "");
        return switch (call.getRequestMethod()) {
            case "PUT" -> {
                if (call.getRequestHeaders().getFirst("Content-MD5") instanceof String md5 && !md5.equals(md5Of(body)))
                    yield Answer.error(400, "BadDigest", "");
                keysEverPut.add(key);
                files.put(key, ByteSource.of(body), body.length);
                yield new Answer(200, new byte[0]);
            }
            case "DELETE" -> {
                files.delete(key);
                yield new Answer(204, new byte[0]);
            }
            default ->
                key.isEmpty()
                        ? list(call.getRequestURI().getRawQuery())
                        : read(key, call.getRequestHeaders().getFirst("Range"));
        };
    }

    private Answer read(String key, String range) throws IOException {
        String[] ends = range.substring("bytes=".length()).split("-");
        long first = Long.parseLong(ends[0]);
        try {
            byte[] bytes = files.read(key, first, (int) (Long.parseLong(ends[1]) - first + 1));
            return bytes.length == 0 ? Answer.error(416, "InvalidRange", "") : new Answer(206, bytes);
        } catch (NoSuchFileException e) {
            return Answer.error(404, "NoSuchKey", "");
        }
    }

    private Answer list(String query) throws IOException {
        Map<String, String> asked = new HashMap<>();
        for (String pair : query.split("&")) {
            String[] parts = pair.split("=", 2);
            if (parts.length == 2) asked.put(parts[0], URLDecoder.decode(parts[1], StandardCharsets.UTF_8));
        }
        String prefix = asked.getOrDefault("prefix", "");
        ObjectStore.Page page =
                files.list(prefix, asked.getOrDefault("start-after", prefix).substring(prefix.length()));
        List<String> names = page.names().stream().limit(PAGE_NAMES).toList();
        var xml = new StringBuilder("<ListBucketResult><KeyCount>%d</KeyCount><IsTruncated>%s</IsTruncated>"
                .formatted(names.size(), names.size() < page.names().size()));
        for (String name : names) {
            xml.append(
                    name.endsWith("/")
                            ? "<CommonPrefixes><Prefix>" + prefix + name + "</Prefix></CommonPrefixes>"
                            : "<Contents><Key>" + prefix + name + "</Key></Contents>");
        }
        return Answer.xml(200, xml + "</ListBucketResult>");
    }

    private void flipABit(byte[] bytes) {
        if (bytes.length > 0) bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(8));
    }

    private static String md5Of(byte[] bytes) {
        try {
            return Base64.getEncoder()
                    .encodeToString(MessageDigest.getInstance("MD5").digest(bytes));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
