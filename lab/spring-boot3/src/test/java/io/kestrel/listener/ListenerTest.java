package io.kestrel.listener;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.kestrel.client.ConsumerClient;
import io.kestrel.client.KestrelClient;
import io.kestrel.junit.EmbeddedKestrel;
import io.kestrel.junit.WithKestrel;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.ConsumerMessage;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.spring.KestrelAutoConfiguration;
import io.kestrel.spring.KestrelListener;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.springframework.boot.autoconfigure.AutoConfigurations;
import org.springframework.boot.test.context.runner.ApplicationContextRunner;
import org.springframework.stereotype.Component;

/** The worker of docs/spring.md. */
@Tag("slow")
class ListenerTest {
    @Component
    static class TicketIssuer {
        private final KestrelClient kestrel;

        TicketIssuer(KestrelClient kestrel) {
            this.kestrel = kestrel;
        }

        @KestrelListener("tickets")
        void issue(ConsumerMessage message) {
            Event ticket =
                    Event.of("TicketIssued", "order:" + message.events().get(0).tagValue("order:"));
            AppendResult answer = kestrel.append(Append.of(ticket).acknowledging(message.receipt()));
            if (!(answer instanceof AppendResult.Committed)) throw new IllegalStateException(answer.toString());
        }
    }

    @Test
    @WithKestrel
    void aListenerWorksWhileTheApplicationRunsAndNeedsItsConsumerToStart(EmbeddedKestrel node) {
        var application = new ApplicationContextRunner()
                .withConfiguration(AutoConfigurations.of(KestrelAutoConfiguration.class))
                .withPropertyValues("kestrel.connect=" + node.grpcAddress())
                .withUserConfiguration(TicketIssuer.class);
        ConsumerClient consumers = node.client().consumers();
        consumers.delete("tickets");
        application.run(context -> assertThat(context).getFailure().hasStackTraceContaining("none named tickets"));

        consumers.put(
                ConsumerDefinition.of("tickets", Query.ofTypes("SeatSold")).maxAttempts(1));
        node.client().append(Append.of(Event.of("SeatSold", "order:1")));
        node.client().append(Append.of(Event.of("SeatSold")));
        application.run(context -> await().atMost(Duration.ofMinutes(2))
                .until(() -> consumers.list().get(0).lagEvents() == 0));

        assertThat(node.client().count(Query.typeAndTags("TicketIssued", "order:1")))
                .isEqualTo(1);
        assertThat(consumers.parked("tickets", Position.START))
                .singleElement()
                .matches(parked -> parked.error().contains("NoSuchElementException"));
        assertThat(Thread.getAllStackTraces().keySet())
                .noneMatch(thread -> thread.getName().startsWith("kestrel-tickets-"));
    }
}
