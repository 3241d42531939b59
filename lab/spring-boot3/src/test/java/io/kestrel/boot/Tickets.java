package io.kestrel.boot;

import io.kestrel.client.KestrelClient;
import io.kestrel.client.decision.Decision;
import io.kestrel.client.decision.Fact;
import io.kestrel.client.decision.Outcome;
import io.kestrel.client.decision.Verdict;
import io.kestrel.client.records.EventTag;
import io.kestrel.client.records.EventTypes;
import io.kestrel.spring.KestrelViews;
import io.kestrel.views.View;
import java.time.Duration;
import java.util.List;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.context.annotation.Bean;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.stereotype.Service;

/** The application in integrations/spring/README.md. */
@SpringBootApplication
class Tickets {
    record SeatSold(@EventTag String seat, @EventTag String fan, int price) {}

    static final EventTypes<SeatSold> SALES = EventTypes.of(SeatSold.class);

    @Bean
    View seats() {
        return View.named("seats", SALES.query())
                .table("seats", "seat VARCHAR(64) PRIMARY KEY, fan VARCHAR(64)")
                .onEvent((event, sql) -> {
                    SeatSold sold = SALES.decode(event);
                    sql.update("INSERT INTO {seats} VALUES (?, ?)", sold.seat(), sold.fan());
                });
    }

    @Service
    record BoxOffice(KestrelClient kestrel, KestrelViews views, JdbcTemplate jdbc) {
        List<String> buy(String seat, String fan) throws InterruptedException {
            Fact<Boolean> sold = Fact.exists(SALES.query("seat:" + seat));
            Outcome<String> outcome = kestrel.decide(Decision.given(sold)
                    .then(facts -> facts.get(sold) ? Verdict.no("taken") : SALES.append(new SeatSold(seat, fan, 80))));
            if (!(outcome instanceof Outcome.Accepted<String> sale))
                throw new IllegalStateException(outcome.toString());

            if (!views.get("seats").await(sale.committed().last(), Duration.ofSeconds(30)))
                throw new IllegalStateException("sold, but not shown yet");
            return jdbc.queryForList("SELECT seat FROM seats WHERE fan = ?", String.class, fan);
        }
    }
}
