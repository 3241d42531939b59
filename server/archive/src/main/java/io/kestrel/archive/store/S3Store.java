package io.kestrel.archive.store;

import io.kestrel.log.compress.ByteSource;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.file.NoSuchFileException;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** A bucket, through the four calls that every S3-compatible store has. The SDK tries each a few times, and it fails if the bucket falls silent. */
final class S3Store implements ObjectStore {
    private static final Duration LONGEST_SILENCE = Duration.ofSeconds(10);
    /** What has been written to a socket may still be on its way, unseen. It is given the time that this rate needs. */
    private static final long LEAST_BYTES_PER_SECOND = 256 << 10;

    private static final int RANGE_BEYOND_THE_END = 416;

    private interface Request<T> {
        /** @param onProgress to be run whenever bytes have moved */
        T send(Runnable onProgress) throws IOException;
    }

    private final ArchiveLocation.Bucket bucket;
    private final Duration longestSilence;
    private final AwsSettings credentials = new AwsSettings();
    private volatile @Nullable S3Client client;

    S3Store(ArchiveLocation.Bucket bucket) {
        this(bucket, LONGEST_SILENCE);
    }

    S3Store(ArchiveLocation.Bucket bucket, Duration longestSilence) {
        this.bucket = bucket;
        this.longestSilence = longestSilence;
    }

    /** The bucket refuses bytes that were damaged on the way, since it is told their MD5. */
    @Override
    public void put(String key, ByteSource content, long bytes) throws IOException {
        String md5 = md5Of(content, bytes);
        // A socket has no time limit for writing. So this runs on a virtual thread, whose socket an interrupt closes.
        // That thread touches no file but the one that it sends.
        call(key, Thread.ofVirtual(), longestSilence.plusSeconds(bytes / LEAST_BYTES_PER_SECOND), onProgress -> {
            ByteSource watched = (offset, length) -> {
                onProgress.run();
                return content.read(offset, length);
            };
            return client().putObject(
                            put -> put.bucket(bucket.name())
                                    .key(bucket.prefix() + key)
                                    .contentMD5(md5),
                            RequestBody.fromContentProvider(
                                    () -> new ByteSourceStream(watched, bytes), bytes, "application/octet-stream"));
        });
    }

    @Override
    public byte[] read(String key, long offset, int length) throws IOException {
        return read(key, offset, length, () -> {});
    }

    @Override
    public byte[] read(String key, long offset, int length, Runnable callersOnProgress) throws IOException {
        if (length == 0) return new byte[0];
        String range = "bytes=" + offset + "-" + (offset + length - 1);
        return call(key, onProgress -> {
            try (var body = client().getObject(get ->
                    get.bucket(bucket.name()).key(bucket.prefix() + key).range(range))) {
                long expected = Objects.requireNonNullElse(body.response().contentLength(), (long) length);
                byte[] bytes = receive(body, Math.clamp(expected, 0, length), () -> {
                    onProgress.run();
                    callersOnProgress.run();
                });
                // Otherwise a broken connection would look like a damaged object.
                if (body.response().contentLength() instanceof Long promised && promised != bytes.length)
                    throw new IOException("the answer is not as long as the range that was asked for");
                return bytes;
            } catch (S3Exception e) {
                if (e.statusCode() == RANGE_BEYOND_THE_END) return new byte[0];
                throw e;
            }
        });
    }

    @Override
    public Page list(String folder, String after) throws IOException {
        // A page may be empty, as when it has met only deleted objects. Then only its token says where to go on.
        for (String token = null; ; ) {
            ListObjectsV2Response page = pageOf(folder, after, token);
            List<String> names = namesIn(page, bucket.prefix() + folder);
            if (!names.isEmpty() || !page.isTruncated()) return new Page(names, page.isTruncated());
            String next = page.nextContinuationToken();
            if (next == null || next.equals(token)) throw new IOException("the bucket's listing is cut short");
            token = next;
        }
    }

    private ListObjectsV2Response pageOf(String folder, String after, @Nullable String token) throws IOException {
        String prefix = bucket.prefix() + folder;
        return call(
                folder,
                _ -> client().listObjectsV2(list -> list.bucket(bucket.name())
                        .prefix(prefix)
                        .delimiter("/")
                        .startAfter(after.isEmpty() ? null : prefix + after)
                        .continuationToken(token)));
    }

    private static List<String> namesIn(ListObjectsV2Response page, String prefix) throws IOException {
        List<@Nullable String> keys = new ArrayList<>();
        page.contents().forEach(object -> keys.add(object.key()));
        page.commonPrefixes().forEach(subFolder -> keys.add(subFolder.prefix()));
        // An answer that is no listing at all is read as an empty one by the library.
        if (page.isTruncated() == null || (page.keyCount() != null && page.keyCount() > keys.size()))
            throw new IOException("the bucket's listing is damaged");
        var names = new TreeSet<String>();
        for (String key : keys) {
            if (key == null || !key.startsWith(prefix)) throw new IOException("the bucket's listing is damaged");
            // Some tools mark a folder with an empty object of its name.
            if (key.length() > prefix.length()) names.add(key.substring(prefix.length()));
        }
        return List.copyOf(names);
    }

    private static byte[] receive(InputStream body, int most, Runnable onProgress) throws IOException {
        byte[] bytes = new byte[most];
        for (int filled = 0; filled < most; onProgress.run()) {
            int count = body.read(bytes, filled, most - filled);
            if (count < 0) return Arrays.copyOf(bytes, filled);
            filled += count;
        }
        return bytes;
    }

    @Override
    public void delete(String key) throws IOException {
        try {
            call(
                    key,
                    _ -> client().deleteObject(
                                    delete -> delete.bucket(bucket.name()).key(bucket.prefix() + key)));
        } catch (NoSuchFileException _) {
            // Amazon's own S3 does not mind, but others do.
        }
    }

    @Override
    public void close() {
        if (client instanceof S3Client open) open.close();
        credentials.close();
    }

    /** Made on first use, since finding the region may take the network. */
    private synchronized S3Client client() throws IOException {
        if (client instanceof S3Client open) return open;
        AwsSettings.requireReadableProfiles();
        S3Client made = S3Client.builder()
                .httpClientBuilder(UrlConnectionHttpClient.builder())
                .credentialsProvider(credentials)
                .region(AwsSettings.adoptRegionOf(bucket))
                .endpointOverride(bucket.endpoint())
                .forcePathStyle(AwsSettings.hasEndpoint(bucket))
                .overrideConfiguration(settings -> settings.retryStrategy(AwsRetryStrategy.standardRetryStrategy()))
                // Many compatible stores know neither the newer checksums nor a body that is signed in chunks.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .serviceConfiguration(s3 -> s3.chunkedEncodingEnabled(false))
                .build();
        client = made;
        return made;
    }

    /**
     * On a platform thread, since virtual ones that load the library's classes at once can hang the JDK. One that is given up ends
     * by its socket's own time limit.
     */
    private <T> T call(String key, Request<T> request) throws IOException {
        return call(key, Thread.ofPlatform().daemon(), longestSilence, request);
    }

    private <T> T call(String key, Thread.Builder thread, Duration silence, Request<T> request) throws IOException {
        var heardNanos = new AtomicLong(System.nanoTime());
        var task = new FutureTask<>(() -> request.send(() -> heardNanos.set(System.nanoTime())));
        thread.name("kestrel-s3").start(task);
        try {
            while (true) {
                long heard = heardNanos.get();
                try {
                    return task.get(heard + silence.toNanos() - System.nanoTime(), TimeUnit.NANOSECONDS);
                } catch (TimeoutException _) {
                    if (heardNanos.get() == heard)
                        throw new StoreUnavailableException(
                                "the bucket gave no answer within " + silence.toSeconds() + " s");
                }
            }
        } catch (ExecutionException e) {
            throw S3Failures.translate(key, Objects.requireNonNull(e.getCause()));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        } finally {
            task.cancel(true);
        }
    }

    private static String md5Of(ByteSource content, long bytes) throws IOException {
        try {
            var md5 = MessageDigest.getInstance("MD5");
            new ByteSourceStream(content, bytes)
                    .transferTo(new DigestOutputStream(OutputStream.nullOutputStream(), md5));
            return Base64.getEncoder().encodeToString(md5.digest());
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every Java has MD5", e);
        }
    }
}
