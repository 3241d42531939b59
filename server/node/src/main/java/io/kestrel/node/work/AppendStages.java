package io.kestrel.node.work;

import io.kestrel.log.io.BusyCores;
import io.kestrel.log.io.SampledTimer;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Where a node's appends spend their time. A sample of them is followed, and each of those is in exactly one stage until its answer. */
public final class AppendStages {
    public enum Stage {
        /** It has been read from a stream, and waits for its connection's turn and is checked. */
        GATEWAY,
        /** Its key, clauses and balances are looked up in this node's index, or it waits for that. */
        RESOLVE,
        /** On a follower: it waits for its bundle to leave. */
        BUNDLE,
        /** On a follower: the round trip to the leader, which includes all the stages there. */
        UPSTREAM,
        /** Another voter is asked for its findings. */
        SECOND_INDEX,
        /** It waits for the serial step. */
        QUEUE,
        /** It has been judged, and its batch still gathers. */
        BATCH,
        /** Its batch is compressed, sent, synced on a majority and applied. Without a batch, a majority confirms the leader. */
        REPLICATE,
        /** A duplicate is compared, or a conflict is held back. */
        ANSWER
    }

    private final LongSupplier nanos;
    private final SampledTimer sample;
    private final Map<Stage, SampledTimer> timers = new EnumMap<>(Stage.class);

    public AppendStages(LongSupplier nanos) {
        this.nanos = nanos;
        this.sample = new SampledTimer(nanos);
        for (Stage stage : Stage.values()) timers.put(stage, new SampledTimer(nanos));
    }

    /** Null for most appends of a busy node. Otherwise it is being resolved, since it arrived. */
    public @Nullable Trace follow(long arrivedNanos) {
        int weight = sample.pickOne();
        return weight == 0 ? null : new Trace(weight, arrivedNanos);
    }

    /** For an append that is about to be followed, or not. It is sampled apart. */
    public void leftGateway(long arrivalNanos) {
        timerOf(Stage.GATEWAY).ended(arrivalNanos);
    }

    /** By the stages' names. */
    public Map<String, Map<String, Object>> details() {
        Map<String, Map<String, Object>> named = new LinkedHashMap<>();
        timers.forEach((stage, timer) -> named.put(stage.name().toLowerCase(Locale.ROOT), timer.details()));
        return named;
    }

    private SampledTimer timerOf(Stage stage) {
        return Objects.requireNonNull(timers.get(stage));
    }

    /** Thread-safe, since a deadline may end an append while another thread moves it on. */
    public final class Trace {
        private final int weight;
        private @Nullable Stage stage = Stage.RESOLVE;
        private final long beganNanos;
        private long sinceNanos;

        private Trace(int weight, long beganNanos) {
            this.weight = weight;
            this.beganNanos = beganNanos;
            this.sinceNanos = beganNanos;
        }

        public void enter(Stage next) {
            leaveFor(next);
        }

        public void end() {
            leaveFor(null);
        }

        private synchronized void leaveFor(@Nullable Stage next) {
            if (stage == null || stage == next) return;
            long nowNanos = nanos.getAsLong();
            timerOf(stage).record((nowNanos - sinceNanos) / 1000, weight);
            if (stage == Stage.UPSTREAM || stage == Stage.REPLICATE) BusyCores.noteWait(nowNanos - beganNanos);
            stage = next;
            sinceNanos = nowNanos;
        }
    }
}
