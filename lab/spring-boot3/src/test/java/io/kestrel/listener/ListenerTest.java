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
import io.kestrel.spring.KestrelListeners;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.springframework.boot.autoconfigure.AutoConfigurations;
import org.springframework.boot.test.context.runner.ApplicationContextRunner;
import org.springframework.scheduling.annotation.Async;
import org.springframework.scheduling.annotation.EnableAsync;
import org.springframework.stereotype.Component;

/** The worker of integrations/spring/README.md. */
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
            List<Event> tickets = message.events().stream()
                    .map(sale -> Event.of("TicketIssued", "seat:" + sale.tagValue("seat:")))
                    .toList();
            AppendResult answer = kestrel.append(Append.of(tickets).acknowledging(message.receipt()));
            if (!(answer instanceof AppendResult.Committed)) throw new IllegalStateException(answer.toString());
        }
    }

    @Test
    @WithKestrel
    void aListenerWorksWhileTheApplicationRunsAndNeedsItsConsumerToStart(EmbeddedKestrel node) {
        var application = applicationOf(node).withUserConfiguration(TicketIssuer.class);
        ConsumerClient consumers = node.client().consumers();
        consumers.delete("tickets");
        application.run(context -> assertThat(context).getFailure().hasStackTraceContaining("none named tickets"));

        consumers.put(
                ConsumerDefinition.of("tickets", Query.ofTypes("SeatSold")).maxAttempts(1));
        node.client().append(Append.of(Event.of("SeatSold", "seat:0"), Event.of("SeatSold", "seat:1")));
        node.client().append(Append.of(Event.of("SeatSold")));
        application.run(context -> await().atMost(Duration.ofMinutes(2))
                .until(() -> consumers.list().stream().allMatch(consumer -> consumer.lagEvents() == 0)));

        assertThat(node.client().count(Query.typeAndTags("TicketIssued", "seat:1")))
                .isEqualTo(1);
        assertThat(consumers.parked("tickets", Position.START))
                .singleElement()
                .matches(parked -> parked.error().contains("NoSuchElementException"));
        assertThat(Thread.getAllStackTraces().keySet())
                .noneMatch(thread -> thread.getName().startsWith("kestrel-tickets-"));
    }

    interface Mailing {
        void mail(ConsumerMessage message);
    }

    static class Mailer implements Mailing {
        @Override
        @KestrelListener("mail")
        public void mail(ConsumerMessage message) {}
    }

    @EnableAsync
    static class AsyncMailer {
        @Async
        @KestrelListener("mail")
        void mail(ConsumerMessage message) {}
    }

    @Test
    @WithKestrel
    void aLazyListenerWorksThoughNobodyAsksForItsBean(EmbeddedKestrel node) {
        mailing(node)
                .withBean(Mailer.class, Mailer::new, definition -> definition.setLazyInit(true))
                .withBean(Mailing.class, Mailer::new, definition -> definition.setLazyInit(true))
                .run(context -> assertThat(
                                context.getBean(KestrelListeners.class).all())
                        .hasSize(2));
    }

    @Test
    @WithKestrel
    void aListenerWhoseBeanIsNullIsLeftOut(EmbeddedKestrel node) {
        mailing(node)
                .withBean(Mailer.class, () -> null)
                .run(context -> assertThat(
                                context.getBean(KestrelListeners.class).all())
                        .isEmpty());
    }

    @Test
    @WithKestrel
    void oneThatWouldBeAcknowledgedBeforeItRunsIsRefused(EmbeddedKestrel node) {
        mailing(node)
                .withUserConfiguration(AsyncMailer.class)
                .run(context -> assertThat(context).getFailure().hasStackTraceContaining("cannot be @Async"));
    }

    private static ApplicationContextRunner mailing(EmbeddedKestrel node) {
        node.client().consumers().put(ConsumerDefinition.of("mail", Query.ofTypes("Paid")));
        return applicationOf(node);
    }

    private static ApplicationContextRunner applicationOf(EmbeddedKestrel node) {
        return new ApplicationContextRunner()
                .withConfiguration(AutoConfigurations.of(KestrelAutoConfiguration.class))
                .withPropertyValues("kestrel.connect=" + node.grpcAddress());
    }
}
