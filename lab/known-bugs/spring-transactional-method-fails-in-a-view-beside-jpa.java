package shop;

import io.kestrel.model.*;
import io.kestrel.spring.KestrelViews;
import io.kestrel.views.*;
import java.time.Duration;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.actuate.health.HealthEndpoint;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.context.annotation.Bean;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.stereotype.Service;
import org.springframework.transaction.annotation.Transactional;

/** It has no line of JPA. */
@SpringBootApplication
class Shop {
    @Service
    static class Seats {
        private final JdbcTemplate jdbc;

        Seats(JdbcTemplate jdbc) {
            this.jdbc = jdbc;
        }

        @Transactional
        public void add(String table, String seat) {
            jdbc.update("INSERT INTO " + table + " VALUES (?)", seat);
        }
    }

    @Bean
    View view(Seats seats) {
        return View.named("seats", Query.ofTypes("SeatSold"))
                .table("seats", "seat VARCHAR(64) PRIMARY KEY")
                .onFailure(FailurePolicy.park())
                .onEvent((event, sql) -> seats.add(sql.table("seats"), event.tagValue("seat:")));
    }

    public static void main(String[] words) throws Exception {
        try (var context = SpringApplication.run(Shop.class, words)) {
            RunningView view = context.getBean(KestrelViews.class).get("seats");
            System.out.println("@awaited=" + view.await(Position.of(3), Duration.ofSeconds(60)));
            System.out.println("@rows=" + context.getBean(JdbcTemplate.class).queryForObject("SELECT COUNT(*) FROM seats", Long.class));
            System.out.println("@parked=" + view.parked().size());
            System.out.println("@why=" + view.parked().stream().map(ParkedEvent::failure).findFirst().orElse(view.status().problem()));
            System.out.println("@health=" + context.getBean(HealthEndpoint.class).health().getStatus());
        }
    }
}
