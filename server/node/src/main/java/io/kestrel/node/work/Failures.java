package io.kestrel.node.work;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.api.IndexClosedException;
import io.kestrel.index.api.OutOfTimeException;
import io.kestrel.log.io.HeapTooSmallException;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.log.read.DroppedLogException;
import io.kestrel.model.UnavailableException;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns whatever went wrong inside a call into something its caller can act on. */
public final class Failures {
    private static final Logger LOG = LoggerFactory.getLogger(Failures.class);

    private final Consumer<RuntimeException> onDamage;

    /** @param onDamage hears of each {@link DamagedLogException} and {@link DamagedIndexException}; must not block */
    public Failures(Consumer<RuntimeException> onDamage) {
        this.onDamage = onDamage;
    }

    public UnavailableException explain(Throwable failure) {
        return switch (failure) {
            case CompletionException wrapper when wrapper.getCause() != null -> explain(wrapper.getCause());
            case UnavailableException unavailable -> unavailable;

            case DroppedLogException dropped -> Unavailable.outOfReach(dropped);
            case DamagedLogException _, DamagedIndexException _ -> {
                onDamage.accept((RuntimeException) failure);
                yield Unavailable.damaged();
            }
            case HeapTooSmallException small ->
                new UnavailableException(String.valueOf(small.getMessage()), Duration.ofSeconds(1));
            case IndexClosedException _ -> Unavailable.notReady();
            case OutOfTimeException _ -> Unavailable.timedOut();
            default -> {
                // Calls change no shared state, so one that trips over a bug need not take the node with it.
                LOG.error("A call failed unexpectedly. Its caller was told to try again.", failure);
                yield Unavailable.failed();
            }
        };
    }
}
