package io.kestrel.spring;

import io.kestrel.client.KestrelClient;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Position;
import io.kestrel.model.Read;
import io.kestrel.model.UnavailableException;
import io.kestrel.views.RunningView;
import io.kestrel.views.ViewStatus;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;

/** What the health indicators say, in terms that belong to neither version of Spring Boot. */
record HealthReport(String status, Map<String, Object> details) {
    /** Long enough to sit out a change of leader. */
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    /** A fresh read, since a node's status would be fine even if that node were cut off from the majority. */
    static HealthReport ofCluster(KestrelClient client) {
        try {
            Position head = client.withTimeout(TIMEOUT).read(Read.of()).head();
            return new HealthReport("UP", Map.of("head", head.value()));
        } catch (UnavailableException | InvalidRequestException e) {
            return new HealthReport("DOWN", Map.of("error", String.valueOf(e.getMessage())));
        }
    }

    /** Down only if a view needs a person. One that lags or retries is up, and says so in its details. */
    static HealthReport ofViews(KestrelViews views) {
        boolean stopped = false;
        boolean starting = false;
        Map<String, Object> all = new LinkedHashMap<>();
        for (RunningView view : views.all()) {
            ViewStatus status = view.status();
            stopped |= status.state() == ViewStatus.State.STOPPED;
            starting |= status.state() == ViewStatus.State.STARTING;
            Map<String, Object> details = new LinkedHashMap<>();
            details.put("state", status.state().name());
            details.put("lagEvents", status.lagEvents());
            details.put("parked", status.parked());
            if (status.problem() != null) details.put("problem", status.problem());
            all.put(status.name() + "/" + status.version(), details);
        }
        return new HealthReport(stopped ? "DOWN" : starting ? "UNKNOWN" : "UP", all);
    }
}
