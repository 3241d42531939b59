package io.kestrel.listener;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.kestrel.client.KestrelClient;
import io.kestrel.client.Subscription;
import io.kestrel.client.Traces;
import io.kestrel.client.decision.Decision;
import io.kestrel.client.decision.Fact;
import io.kestrel.client.decision.Outcome;
import io.kestrel.client.decision.Verdict;
import io.kestrel.junit.EmbeddedKestrel;
import io.kestrel.junit.WithKestrel;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Condition;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.ConsumerMessage;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.FollowUp;
import io.kestrel.model.Group;
import io.kestrel.model.Limits;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import io.kestrel.spring.KestrelListener;
import io.kestrel.views.View;
import io.micrometer.observation.Observation;
import io.micrometer.observation.ObservationRegistry;
import io.micrometer.tracing.Tracer;
import io.opentelemetry.api.baggage.Baggage;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanContext;
import io.opentelemetry.api.trace.TraceFlags;
import io.opentelemetry.api.trace.TraceState;
import io.opentelemetry.context.Context;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.boot.WebApplicationType;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.builder.SpringApplicationBuilder;
import org.springframework.context.annotation.Bean;

/** What docs/client.md says, with the shaded client and Spring Boot's own tracing. */
@Tag("slow")
@WithKestrel
class TracingTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    @EnableAutoConfiguration
    static class Shop {
        final Map<String, String> traceIds = new ConcurrentHashMap<>();
        private final KestrelClient kestrel;
        private final Tracer tracer;
        private final ObservationRegistry observations;

        Shop(KestrelClient kestrel, Tracer tracer, ObservationRegistry observations) {
            this.kestrel = kestrel;
            this.tracer = tracer;
            this.observations = observations;
        }

        void pay() {
            observe("pay", () -> kestrel.append(Append.of(Event.of("Paid"))));
        }

        @KestrelListener("mail")
        void mail(ConsumerMessage message) {
            observe("mail", () -> kestrel.append(Append.of(Event.of("Mailed")).acknowledging(message.receipt())));
        }

        @Bean
        View mails() {
            return View.named("mails", Query.ofTypes("Mailed")).onEvent((event, sql) -> observe("view", () -> {}));
        }

        private void observe(String step, Runnable work) {
            Observation.createNotStarted(step, observations).observe(() -> {
                traceIds.put(step, tracer.currentSpan().context().traceId());
                work.run();
            });
        }
    }

    @Test
    void oneTraceRunsFromAnAppendThroughAListenerToAView(EmbeddedKestrel node, @TempDir Path folder) {
        node.client().consumers().put(ConsumerDefinition.of("mail", Query.ofTypes("Paid")));
        try (var application = new SpringApplicationBuilder(Shop.class)
                .web(WebApplicationType.NONE)
                .run(
                        "--kestrel.connect=" + node.grpcAddress(),
                        "--spring.datasource.url=jdbc:sqlite:" + folder.resolve("shop.db"))) {
            Shop shop = application.getBean(Shop.class);
            shop.pay();
            await().atMost(PATIENCE).until(() -> shop.traceIds.size() == 3);
            assertThat(shop.traceIds.values()).containsOnly(shop.traceIds.get("pay"));
            assertThat(shop.traceIds.get("pay")).matches("(?!0+$)[0-9a-f]{32}");
        }
    }

    @Test
    void everyWayToAppendCarriesItsSpanAndNoBaggage(EmbeddedKestrel node) {
        KestrelClient kestrel = node.client();
        Event event = Event.of("Held", "way:any").withMetadata(Map.of("by", "ada"));
        span(1).with(Baggage.builder().put("secret", "x").build())
                .wrap(() -> {
                    kestrel.append(Append.of(event).followedBy(FollowUp.after(Duration.ofMillis(1), event)));
                    kestrel.append(Group.of(Append.of(event)));
                    kestrel.append(new Group(Condition.NONE, List.of(Append.of(event), Append.of(event))));
                    kestrel.decide(Decision.toAppend(event));
                })
                .run();

        await().atMost(PATIENCE).until(() -> tagged(kestrel, "way:any").size() == 6);
        assertThat(tagged(kestrel, "way:any"))
                .map(stored -> stored.event().metadata())
                .containsOnly(Map.of("by", "ada", "traceparent", parent(1), "tracestate", "shop=eu"));
    }

    @Test
    void anEventKeepsTheContextThatItHadFirst(EmbeddedKestrel node) {
        KestrelClient kestrel = node.client();
        Event event = Event.of("Held", "kept:yes");
        Append first = Append.of(event);
        span(1).wrap(() -> {
                    kestrel.append(first);
                })
                .run();
        span(2).wrap(() -> {
                    assertThat(kestrel.append(first)).isInstanceOf(AppendResult.Committed.class);
                    kestrel.append(Append.of(event.withMetadata(Map.of("traceparent", parent(3)))));
                    kestrel.append(Append.of(event.withMetadata(Map.of("traceparent", "nonsense"))));
                })
                .run();
        kestrel.append(Append.of(event));

        List<String> seen = new ArrayList<>();
        try (Subscription subscription = kestrel.subscribe(Query.tagged("kept:yes"), Position.START)) {
            while (seen.size() < 4) {
                for (StoredEvent stored : subscription.next().events()) {
                    try (Traces.Scope scope = Traces.resume(stored)) {
                        seen.add(Span.current().getSpanContext().getTraceId());
                    }
                }
            }
        }
        assertThat(seen).containsExactly(traceId(1), traceId(3), traceId(0), traceId(0));
    }

    @Test
    void anAppendWithNoRoomForTheContextGoesWithoutIt(EmbeddedKestrel node) {
        KestrelClient kestrel = node.client();
        Event event = Event.of("Full");
        Map<String, String> entries = new HashMap<>();
        while (entries.size() < Limits.METADATA_ENTRIES) entries.put("m" + entries.size(), "");
        Event large = Event.of("Full", List.of(), Data.of("x".repeat(Limits.DATA_BYTES - "Full".length())));

        for (List<Event> events : List.of(
                List.of(event.withMetadata(entries)),
                List.of(event.withMetadata(Map.of("m", "x".repeat(Limits.METADATA_BYTES - 1)))),
                Collections.nCopies(Limits.APPEND_BYTES / Limits.DATA_BYTES, large))) {
            try (var scope = span(1).makeCurrent()) {
                assertThat(kestrel.append(Append.of(events))).isInstanceOf(AppendResult.Committed.class);
                List<Append> members = events.stream().map(Append::of).toList();
                assertThat(kestrel.append(new Group(Condition.NONE, members)))
                        .hasOnlyElementsOfType(AppendResult.Committed.class);
                assertThat(kestrel.decide(Decision.toAppend(events))).isInstanceOf(Outcome.Accepted.class);
            }
        }
    }

    /** They are made on the client's thread, and travel in groups. */
    @Test
    void eachDecisionOfACrowdHasItsOwnCallersSpan(EmbeddedKestrel node) {
        Fact<Long> sold = Fact.count(Query.tagged("show:7"));
        List<CompletableFuture<?>> outcomes = new ArrayList<>();
        for (int buyer = 1; buyer <= 200; buyer++) {
            Event sale = Event.of("Sold", "show:7").withMetadata(Map.of("expected", parent(buyer)));
            Decision<String> decision = Decision.given(sold).then(facts -> Verdict.append(sale));
            span(buyer)
                    .wrap(() -> {
                        outcomes.add(node.client().async().withTimeout(PATIENCE).decide(decision));
                    })
                    .run();
        }
        outcomes.forEach(CompletableFuture::join);
        assertThat(tagged(node.client(), "show:7"))
                .hasSize(200)
                .map(stored -> stored.event().metadata())
                .allMatch(metadata -> metadata.get("expected").equals(metadata.get("traceparent")));
    }

    private static List<StoredEvent> tagged(KestrelClient kestrel, String tag) {
        return kestrel.read(Read.of(Selection.events(Query.tagged(tag))))
                .first()
                .events();
    }

    private static Context span(int number) {
        TraceState state = TraceState.builder().put("shop", "eu").build();
        return Context.root()
                .with(Span.wrap(SpanContext.create(
                        traceId(number), "%016x".formatted(number), TraceFlags.getSampled(), state)));
    }

    private static String traceId(int number) {
        return "%032x".formatted(number);
    }

    private static String parent(int number) {
        return "00-%032x-%016x-01".formatted(number, number);
    }
}
