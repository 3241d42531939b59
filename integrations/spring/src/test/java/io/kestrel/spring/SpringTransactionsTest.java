package io.kestrel.spring;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.Append;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.views.FailurePolicy;
import io.kestrel.views.RunningView;
import io.kestrel.views.View;
import jakarta.persistence.EntityManagerFactory;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.sql.DataSource;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.beans.factory.support.DefaultListableBeanFactory;
import org.springframework.context.support.GenericApplicationContext;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.DriverManagerDataSource;
import org.springframework.jdbc.support.JdbcTransactionManager;
import org.springframework.orm.jpa.JpaTransactionManager;
import org.springframework.transaction.PlatformTransactionManager;
import org.springframework.transaction.support.TransactionTemplate;

@Tag("slow")
class SpringTransactionsTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    @Test
    void aRetryInATransactionalMethodAppliesGoodEventsWhateverBecomesOfThatTransaction(
            @TempDir Path dir, @TempDir Path folder) throws Exception {
        DataSource database = new DriverManagerDataSource("jdbc:sqlite:" + folder.resolve("views.db"));
        JdbcTemplate jdbc = new JdbcTemplate(database);
        View seats = View.named("seats", Query.ofTypes("SeatSold"))
                .table("seats", "seat VARCHAR")
                .partitionedBy("show:", 1)
                .onFailure(FailurePolicy.park().withAttempts(1))
                .onEvent((event, sql) -> {
                    if ("poison".equals(event.tagValue("seat:"))) throw new IllegalArgumentException("a bad event");
                    jdbc.update("INSERT INTO " + sql.table("seats") + " VALUES (?)", event.tagValue("seat:"));
                });
        try (LocalCluster cluster =
                        LocalCluster.start(ClusterOptions.in(dir).nodes(1).light());
                KestrelClient client = KestrelClient.builder(cluster.addressList())
                        .timeout(PATIENCE)
                        .build();
                RunningView view =
                        SpringTransactions.start(seats, client, database, new DefaultListableBeanFactory())) {
            client.append(Append.of(
                    Event.of("SeatSold", "show:gig", "seat:poison"), Event.of("SeatSold", "show:gig", "seat:A1")));
            assertThat(view.await(Position.of(2), PATIENCE)).isTrue();

            new TransactionTemplate(new JdbcTransactionManager(database)).executeWithoutResult(transaction -> {
                view.discardParked(Position.of(1));
                assertThat(view.retryParked()).isEqualTo(1);
                transaction.setRollbackOnly();
            });

            assertThat(view.parked()).isEmpty();
            assertThat(jdbc.queryForList("SELECT seat FROM seats", String.class))
                    .containsExactly("A1");
        }
    }

    @Test
    void aTransactionalMethodJoinsTheViewThoughJpaManagesIt(@TempDir Path dir, @TempDir Path folder) throws Exception {
        DataSource database = new DriverManagerDataSource("jdbc:sqlite:" + folder.resolve("views.db"));
        JdbcTemplate jdbc = new JdbcTemplate(database);
        JpaTransactionManager manager = new JpaTransactionManager(unusedFactory());
        manager.setDataSource(database);
        AtomicBoolean hasFailed = new AtomicBoolean();
        View seats = View.named("seats", Query.ofTypes("SeatSold"))
                .table("seats", "seat VARCHAR")
                .onFailure(FailurePolicy.park().withAttempts(2))
                .onEvent((event, sql) -> new TransactionTemplate(manager).executeWithoutResult(transaction -> {
                    boolean fails = !hasFailed.getAndSet(true);
                    jdbc.update(
                            "INSERT INTO " + sql.table("seats") + " VALUES (?)",
                            fails ? "undone" : event.tagValue("seat:"));
                    if (fails) transaction.setRollbackOnly();
                }));
        try (LocalCluster cluster =
                        LocalCluster.start(ClusterOptions.in(dir).nodes(1).light());
                KestrelClient client = KestrelClient.builder(cluster.addressList())
                        .timeout(PATIENCE)
                        .build();
                GenericApplicationContext application = new GenericApplicationContext()) {
            application.registerBean(PlatformTransactionManager.class, () -> manager);
            application.registerBean(KestrelViews.class, () -> new KestrelViews(client, List.of(seats), database));
            application.refresh();
            RunningView view = application.getBean(KestrelViews.class).get("seats");

            client.append(Append.of(Event.of("SeatSold", "seat:A1")));

            assertThat(view.await(Position.of(1), PATIENCE)).isTrue();
            assertThat(view.parked()).isEmpty();
            assertThat(jdbc.queryForList("SELECT seat FROM seats", String.class))
                    .containsExactly("A1");
        }
    }

    private static EntityManagerFactory unusedFactory() {
        Object identity = new Object();
        return (EntityManagerFactory) Proxy.newProxyInstance(
                EntityManagerFactory.class.getClassLoader(),
                new Class<?>[] {EntityManagerFactory.class},
                (_, method, arguments) -> method.invoke(identity, arguments));
    }
}
