package io.kestrel.node.copy;

import io.kestrel.log.io.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One try at copying from one source: where the files go, how far it has come, and whether it is still wanted. Thread-safe. */
final class CopyAttempt {
    private static final Logger LOG = LoggerFactory.getLogger(CopyAttempt.class);

    private final Path staging;
    private final CopyThrottle throttle;
    private final Consumer<CopyAttempt> onStep;
    private final AtomicLong missingBytes = new AtomicLong();
    private volatile @Nullable Supplier<String> doing;
    private volatile @Nullable String cancelled;
    private volatile @Nullable Exception diskFailure;

    /** @param onStep runs often, on several threads, and throws {@link CopyFailedException} to end the attempt */
    CopyAttempt(Path staging, CopyThrottle throttle, Consumer<CopyAttempt> onStep) {
        this.staging = staging;
        this.throttle = throttle;
        this.onStep = onStep;
    }

    Path staging() {
        return staging;
    }

    /**
     * Keeps what earlier attempts have fetched of these files, and returns what fetches the rest.
     *
     * @param roomPerByte how much free space it takes for each byte that is missing
     */
    FileCopier begin(String what, FileSource source, List<ListedFile> files, double roomPerByte) throws IOException {
        var copier = new FileCopier(source, this);
        long total = files.stream().mapToLong(ListedFile::bytes).sum();
        missingBytes.set(copier.prepareFor(files));
        if (Files.getFileStore(staging).getUsableSpace() < roomPerByte * missingBytes.get())
            throw new CopyFailedException("this disk has too little room for it");
        LOG.info("Copying {}: {} of its {} bytes are missing here.", what, missingBytes, total);
        doing = () -> String.format(
                Locale.ROOT, "It has copied %,d of %,d bytes of %s.", total - missingBytes.get(), total, what);
        return copier;
    }

    void onCopied(int bytes) {
        missingBytes.addAndGet(-bytes);
    }

    /** Between two steps of copying or checking. */
    void rest() {
        throttle.rest();
    }

    void say(String sentence) {
        doing = () -> sentence;
    }

    boolean hasBegun() {
        return doing != null;
    }

    /** A sentence for an operator; null until it has begun. */
    @Nullable
    String doing() {
        return doing instanceof Supplier<String> sentence ? sentence.get() : null;
    }

    /** The first failure is the reason. A failure of this node's disk is kept as well, even if it comes later. */
    void cancel(Exception failure) {
        if (diskFailure == null && Disk.hasFailed(failure)) diskFailure = failure;
        if (cancelled == null) cancelled = String.valueOf(failure.getMessage());
    }

    /**
     * For when the attempt's threads have ended. After a failed sync, Linux still shows the pages that it could not write, and
     * the next sync succeeds without them. So the files must go, or a later copy would go on from there.
     */
    void requireSoundDisk() {
        if (!(diskFailure instanceof Exception cause)) return;
        var fatal = new UncheckedIOException(
                "cannot write a copied file in " + staging, new IOException(cause.getMessage(), cause));
        try {
            Disk.deleteTree(staging);
        } catch (IOException | UncheckedIOException e) {
            fatal.addSuppressed(e);
        }
        throw fatal;
    }

    /** @throws CopyFailedException if it is not */
    void requireWanted() {
        if (cancelled instanceof String reason) throw new CopyFailedException(reason);
        onStep.accept(this);
    }

    /** @throws CopyFailedException if the call fails, or the attempt ends first */
    <T extends @Nullable Object> T await(CompletableFuture<T> answer) {
        while (true) {
            requireWanted();
            try {
                return answer.get(50, TimeUnit.MILLISECONDS);
            } catch (TimeoutException notYet) {
                // The call has a time limit of its own.
            } catch (ExecutionException failure) {
                throw new CopyFailedException(String.valueOf(
                        Objects.requireNonNullElse(failure.getCause(), failure).getMessage()));
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new CopyFailedException("it was interrupted");
            }
        }
    }
}
