package io.kestrel.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.abort;

import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.Append;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.postgres.PostgresServer;
import io.kestrel.views.FailurePolicy;
import io.kestrel.views.RunningView;
import io.kestrel.views.View;
import io.kestrel.views.ViewTransaction;
import jakarta.persistence.Entity;
import jakarta.persistence.EntityManager;
import jakarta.persistence.EntityManagerFactory;
import jakarta.persistence.Id;
import jakarta.persistence.PersistenceException;
import jakarta.persistence.PostPersist;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import javax.sql.DataSource;
import org.hibernate.Session;
import org.hibernate.SessionFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.context.PayloadApplicationEvent;
import org.springframework.context.support.GenericApplicationContext;
import org.springframework.dao.DataAccessException;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.DelegatingDataSource;
import org.springframework.jdbc.datasource.DriverManagerDataSource;
import org.springframework.jdbc.datasource.LazyConnectionDataSourceProxy;
import org.springframework.jdbc.datasource.TransactionAwareDataSourceProxy;
import org.springframework.jdbc.datasource.lookup.IsolationLevelDataSourceRouter;
import org.springframework.jdbc.support.JdbcTransactionManager;
import org.springframework.orm.hibernate5.HibernateTransactionManager;
import org.springframework.orm.jpa.JpaTransactionManager;
import org.springframework.orm.jpa.LocalContainerEntityManagerFactoryBean;
import org.springframework.orm.jpa.SharedEntityManagerCreator;
import org.springframework.orm.jpa.persistenceunit.PersistenceManagedTypes;
import org.springframework.orm.jpa.vendor.HibernateJpaVendorAdapter;
import org.springframework.transaction.PlatformTransactionManager;
import org.springframework.transaction.TransactionDefinition;
import org.springframework.transaction.event.TransactionPhase;
import org.springframework.transaction.event.TransactionalApplicationListener;
import org.springframework.transaction.support.TransactionTemplate;

/** Handlers that use Hibernate and transactional listeners, on PostgreSQL. Each test's first batch has all three sales. */
@Tag("slow")
class SpringHandlersTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private static PostgresServer postgres;
    private static LocalCluster cluster;
    private static KestrelClient client;

    private final DriverManagerDataSource database = new DriverManagerDataSource();
    private final JdbcTemplate jdbc = new JdbcTemplate(database);
    private final LocalContainerEntityManagerFactoryBean unit = new LocalContainerEntityManagerFactoryBean();
    private final GenericApplicationContext application = new GenericApplicationContext();
    private final List<String> heard = new CopyOnWriteArrayList<>();
    private DataSource viewsSource = database;
    private PlatformTransactionManager manager;
    private EntityManager entities;

    @Entity(name = "fans")
    static class Fan {
        @Id
        String name;

        transient Runnable onStored = () -> {};

        Fan() {}

        Fan(String name) {
            this.name = name;
        }

        @PostPersist
        void stored() {
            onStored.run();
        }
    }

    interface Handler {
        void handle(String fan, ViewTransaction sql) throws Exception;
    }

    @BeforeAll
    static void sell(@TempDir Path dir) throws Exception {
        PostgresServer.reasonToSkip().ifPresent(reason -> {
            System.err.println("SKIPPED: the tests of Spring on PostgreSQL. " + reason);
            abort(reason);
        });
        postgres = PostgresServer.start();
        cluster = LocalCluster.start(ClusterOptions.in(dir).nodes(1).light());
        client = KestrelClient.builder(cluster.addressList()).timeout(PATIENCE).build();
        client.append(Append.of(
                Event.of("SeatSold", "fan:ada"), Event.of("SeatSold", "fan:bo"), Event.of("SeatSold", "fan:cy")));
    }

    @AfterAll
    static void stopServers() throws Exception {
        if (client != null) client.close();
        if (cluster != null) cluster.close();
        if (postgres != null) postgres.close();
    }

    @BeforeEach
    void startHibernate() {
        database.setUrl(postgres.newDatabase());
        jdbc.execute("CREATE TABLE fans (name VARCHAR PRIMARY KEY)");
        startHibernateOn(database);
    }

    private void startHibernateOn(DataSource source) {
        unit.setDataSource(source);
        unit.setJpaVendorAdapter(new HibernateJpaVendorAdapter());
        unit.setManagedTypes(PersistenceManagedTypes.of(Fan.class.getName()));
        unit.afterPropertiesSet();
        EntityManagerFactory factory = unit.getObject();
        manager = new JpaTransactionManager(factory);
        entities = SharedEntityManagerCreator.createSharedEntityManager(factory);
    }

    @AfterEach
    void stopApplication() {
        application.close();
        unit.destroy();
    }

    @Test
    void anInjectedEntityManagerWritesInATransactionalMethodAndOutsideOne() throws Exception {
        RunningView view = run((fan, _) -> {
            if (fan.equals("ada")) entities.persist(new Fan(fan));
            else transactional(() -> entities.merge(new Fan(fan)));
        });

        assertThat(view.parked()).isEmpty();
        assertThat(fans()).containsExactly("ada", "bo", "cy");
    }

    @Test
    void aCaughtFailureOfJpaCostsNoOtherEventItsWrites() throws Exception {
        jdbc.update("INSERT INTO fans VALUES ('cy')");

        RunningView view = run((fan, _) -> transactional(() -> {
            try {
                entities.createNativeQuery("INSERT INTO fans VALUES (?)")
                        .setParameter(1, fan)
                        .executeUpdate();
            } catch (PersistenceException known) {
                heard.add(fan);
            }
        }));

        assertThat(fans()).containsExactly("ada", "bo", "cy");
        assertThat(view.parked()).hasSize(1);
    }

    @Test
    void aCaughtFailureThatOnlyTheDatabaseRemembersCostsNoOtherEventItsWrites() throws Exception {
        RunningView view = run((fan, _) -> {
            entities.persist(new Fan(fan));
            entities.flush();
            if (!fan.equals("cy")) return;
            entities.unwrap(Session.class).doWork(connection -> {
                try (var statement = connection.createStatement()) {
                    statement.execute("SELECT 1 / 0");
                } catch (SQLException ignored) {
                    heard.add(fan);
                }
            });
        });

        assertThat(fans()).containsExactly("ada", "bo");
        assertThat(view.parked()).hasSize(1);
    }

    @Test
    void anEventThatTheViewRefusesLeavesNoWriteOfJpaAndIsNotAnnounced() throws Exception {
        listen(TransactionPhase.AFTER_COMMIT, heard::add);

        RunningView view = run((fan, sql) -> {
            entities.merge(new Fan(fan));
            application.publishEvent(fan);
            sql.update("INSERT INTO {seats} VALUES (?)", fan.equals("cy") ? "ada" : fan);
        });

        assertThat(view.parked()).hasSize(1);
        assertThat(fans()).containsExactly("ada", "bo");
        assertThat(heard).containsOnly("ada", "bo");
    }

    @Test
    void listenersHearEachPhaseThroughJpasManager() throws Exception {
        listenersHearEachPhase();
    }

    @Test
    void listenersHearEachPhaseThroughJdbcsManager() throws Exception {
        manager = new JdbcTransactionManager(database);
        listenersHearEachPhase();
    }

    private void listenersHearEachPhase() throws Exception {
        for (TransactionPhase phase : TransactionPhase.values()) listen(phase, fan -> heard.add(phase + " " + fan));

        RunningView view = run((fan, _) -> {
            if (fan.equals("ada")) application.publishEvent(fan);
            else
                new TransactionTemplate(manager).executeWithoutResult(transaction -> {
                    application.publishEvent(fan);
                    if (fan.equals("cy")) transaction.setRollbackOnly();
                });
        });

        assertThat(view.parked()).hasSize(1);
        assertThat(heard)
                .contains("BEFORE_COMMIT ada", "AFTER_COMMIT ada", "BEFORE_COMMIT bo", "AFTER_COMMIT bo")
                .contains("AFTER_ROLLBACK cy", "AFTER_COMPLETION cy")
                .doesNotContain("BEFORE_COMMIT cy", "AFTER_COMMIT cy");
    }

    @Test
    void aListenerSeesWhatJpaWroteAndItsOwnWritesAreKept() throws Exception {
        TransactionTemplate apart = new TransactionTemplate(manager);
        apart.setPropagationBehavior(TransactionDefinition.PROPAGATION_REQUIRES_NEW);
        listen(TransactionPhase.BEFORE_COMMIT, fan -> entities.persist(new Fan(fan + " before")));
        listen(TransactionPhase.AFTER_COMMIT, fan -> {
            apart.executeWithoutResult(_ -> heard.add(entities.find(Fan.class, fan + " before").name));
            transactional(() -> entities.persist(new Fan(fan + " after")));
        });

        run((fan, _) -> application.publishEvent(fan));

        assertThat(heard).containsExactly("ada before", "bo before", "cy before");
        assertThat(fans()).hasSize(6).contains("ada after", "bo after", "cy after");
    }

    @Test
    void whatJpaPublishesAsItFlushesIsHeard() throws Exception {
        listen(TransactionPhase.AFTER_COMMIT, heard::add);

        run((name, _) -> {
            Fan fan = new Fan(name);
            fan.onStored = () -> application.publishEvent(name);
            entities.persist(fan);
        });

        assertThat(heard).containsExactly("ada", "bo", "cy");
    }

    @Test
    void jpasLocksEndWithTheirEvent() throws Exception {
        JdbcTemplate apart = new JdbcTemplate(new DriverManagerDataSource(database.getUrl()));

        run((fan, _) -> {
            if (fan.equals("ada")) entities.merge(new Fan(fan));
            if (!fan.equals("bo")) return;
            try {
                apart.execute("SET lock_timeout = '200ms'; INSERT INTO fans VALUES ('ada') ON CONFLICT DO NOTHING");
            } catch (DataAccessException waited) {
                heard.add(fan);
            }
        });

        assertThat(heard).as("the events that waited for a lock").isEmpty();
        assertThat(fans()).containsExactly("ada");
    }

    @Test
    void eventsShareNoEntities() throws Exception {
        run((fan, _) -> {
            if (fan.equals("ada")) entities.persist(new Fan(fan));
            if (fan.equals("bo")) entities.clear();
        });

        assertThat(fans()).containsExactly("ada");
    }

    @Test
    void eachEventChoosesItsOwnConnectionToAnotherDatabase() throws Exception {
        DriverManagerDataSource routed = new DriverManagerDataSource();
        Map<String, String> tenants =
                Map.of("ada", postgres.newDatabase(), "bo", postgres.newDatabase(), "cy", database.getUrl());

        run((fan, _) -> {
            routed.setUrl(tenants.get(fan));
            heard.add(new JdbcTemplate(routed).queryForObject("SELECT current_database()", String.class));
        });

        assertThat(Set.copyOf(heard)).hasSize(3);
    }

    @Test
    void aListenersOutageParksNothing() throws Exception {
        AtomicBoolean hasFailed = new AtomicBoolean();
        listen(
                TransactionPhase.AFTER_COMMIT,
                fan -> transactional(() -> {
                    if (fan.equals("ada") && !hasFailed.getAndSet(true))
                        jdbc.execute("DO $$ BEGIN RAISE lock_not_available; END $$");
                    heard.add(fan);
                }));

        RunningView view = run((fan, _) -> application.publishEvent(fan), 1);

        assertThat(view.parked()).isEmpty();
        assertThat(heard).containsOnly("ada", "bo", "cy");
    }

    @Test
    void whatAListenerPublishesIsHeardToo() throws Exception {
        listen(TransactionPhase.AFTER_COMMIT, fan -> {
            if (fan.endsWith("!")) heard.add(fan);
            else transactional(() -> application.publishEvent(fan + "!"));
        });

        run((fan, _) -> application.publishEvent(fan));

        assertThat(heard).containsOnly("ada!", "bo!", "cy!");
    }

    @Test
    void jpasTransactionHasTheLabelByWhichASuccessorEndsIt() throws Exception {
        AtomicBoolean wasEnded = new AtomicBoolean();
        JdbcTemplate successor = new JdbcTemplate(new DriverManagerDataSource(database.getUrl()));

        RunningView view = run((fan, _) -> {
            entities.merge(new Fan(fan));
            entities.flush();
            if (wasEnded.getAndSet(true)) return;
            heard.add((String) entities.createNativeQuery("SELECT current_setting('application_name')")
                    .getSingleResult());
            successor.queryForList(
                    "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = current_database() AND starts_with(application_name, 'kestrel-view ') AND application_name = ?",
                    heard.getFirst());
        });

        assertThat(heard.getFirst()).startsWith("kestrel-view ");
        assertThat(view.parked()).isEmpty();
        assertThat(fans()).containsExactly("ada", "bo", "cy");
    }

    @Test
    void aBareWriteThroughJpaOutsideItsManagerIsRefused() throws Exception {
        manager = new JdbcTransactionManager(database);

        RunningView view = run((fan, _) -> entities.merge(new Fan(fan)));

        assertThat(view.parked())
                .hasSize(3)
                .allSatisfy(parked ->
                        assertThat(parked.failure()).contains("transactional method of that unit's own manager"));
    }

    @Test
    void soIsOneThatAListenerMakes() throws Exception {
        manager = new JdbcTransactionManager(database);
        listen(TransactionPhase.AFTER_COMMIT, fan -> entities.merge(new Fan(fan)));

        RunningView view = run((fan, _) -> application.publishEvent(fan));

        assertThat(view.parked()).hasSize(3);
    }

    @Test
    void jpaOnAnotherDatabaseWritesInATransactionOfItsOwnManager() throws Exception {
        viewsSource = new DriverManagerDataSource(postgres.newDatabase());

        RunningView view = run((fan, _) -> transactional(() -> entities.persist(new Fan(fan))));

        assertThat(view.parked()).isEmpty();
        assertThat(fans()).containsExactly("ada", "bo", "cy");
    }

    @Test
    void aLaterEventsFailureRepeatsNoWriteOfJpaThoughAListenerWasTold() throws Exception {
        listen(TransactionPhase.AFTER_COMMIT, heard::add);

        RunningView view = run((fan, sql) -> {
            if (fan.equals("cy")) throw new IllegalArgumentException("a bad event");
            entities.persist(new Fan(fan));
            application.publishEvent(fan);
            sql.update("INSERT INTO {seats} VALUES (?)", fan);
        });

        assertThat(view.parked()).hasSize(1);
        assertThat(heard).containsExactly("ada", "bo");
        assertThat(jdbc.queryForList("SELECT fan FROM seats", String.class)).containsExactlyInAnyOrder("ada", "bo");
    }

    /** Of the views' DataSource, the manager's and the template's. */
    @ParameterizedTest
    @CsvSource({
        "aware, aware, aware, jdbc",
        "aware, aware, aware, jpa",
        "pool, aware, aware, jdbc",
        "aware, pool, pool, jpa",
        "pool, lazy, lazy, jdbc",
        "lazy, pool, pool, jpa",
        "lazy aware, pool, lazy aware, jdbc"
    })
    void aFailedMethodLeavesNothingUnderAnyNameOfTheDatabase(String views, String managed, String written, String kind)
            throws Exception {
        DataSource aware = new TransactionAwareDataSourceProxy(database);
        Map<String, DataSource> names = Map.of(
                "pool",
                database,
                "aware",
                aware,
                "lazy",
                new LazyConnectionDataSourceProxy(database),
                "lazy aware",
                new LazyConnectionDataSourceProxy(aware));
        viewsSource = Objects.requireNonNull(names.get(views));
        if (kind.equals("jpa")) ((JpaTransactionManager) manager).setDataSource(names.get(managed));
        else manager = new JdbcTransactionManager(names.get(managed));
        JdbcTemplate template = new JdbcTemplate(names.get(written));

        RunningView view = run((fan, sql) -> {
            try {
                transactional(() -> {
                    // The view's tables refuse every connection but the view's own.
                    template.update("INSERT INTO " + sql.table("seats") + " VALUES (?)", fan);
                    if (fan.equals("bo")) throw new IllegalStateException("after half of its work");
                });
            } catch (IllegalStateException failed) {
                heard.add(fan);
            }
        });

        assertThat(jdbc.queryForList("SELECT fan FROM seats", String.class)).containsExactlyInAnyOrder("ada", "cy");
        assertThat(view.parked()).hasSize(1);
    }

    /** Spring Boot gives the primary DataSource to the views, JPA and the template alike. */
    @ParameterizedTest
    @ValueSource(strings = {"aware", "lazy", "lazy aware", "forwarding", "dynamic router"})
    void jpaAndJdbcBothWriteThroughAWrappedPrimaryDataSource(String wrapper) throws Exception {
        viewsSource = switch (wrapper) {
            case "aware" -> new TransactionAwareDataSourceProxy(database);
            case "lazy" -> new LazyConnectionDataSourceProxy(database);
            case "lazy aware" -> new LazyConnectionDataSourceProxy(new TransactionAwareDataSourceProxy(database));
            case "forwarding" -> proxyThatForwardsEvenEquals();
            default -> routerWithNoFixedTargets();
        };
        unit.destroy();
        startHibernateOn(viewsSource);
        JdbcTemplate template = new JdbcTemplate(viewsSource);

        RunningView view = run((fan, sql) -> transactional(() -> {
            entities.persist(new Fan(fan));
            entities.flush();
            template.update("INSERT INTO " + sql.table("seats") + " VALUES (?)", fan);
            if (fan.equals("bo")) throw new IllegalStateException("after all of its work");
        }));

        assertThat(view.parked())
                .singleElement()
                .satisfies(parked -> assertThat(parked.failure()).contains("after all of its work"));
        assertThat(fans()).containsExactly("ada", "cy");
        assertThat(jdbc.queryForList("SELECT fan FROM seats", String.class)).containsExactlyInAnyOrder("ada", "cy");
    }

    private DataSource proxyThatForwardsEvenEquals() {
        return (DataSource) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {DataSource.class},
                (_, method, arguments) -> method.invoke(database, arguments));
    }

    private DataSource routerWithNoFixedTargets() {
        return new IsolationLevelDataSourceRouter() {
            @Override
            protected DataSource determineTargetDataSource() {
                return database;
            }
        };
    }

    @Test
    void aFailedMethodOfAManagerThatTheViewDoesNotKnowLeavesNothing() throws Exception {
        var stranger =
                new TransactionTemplate(new JdbcTransactionManager(new DriverManagerDataSource(database.getUrl())));

        RunningView view = run((fan, _) -> stranger.executeWithoutResult(transaction -> {
            jdbc.update("INSERT INTO fans VALUES (?)", fan);
            if (fan.equals("bo")) transaction.setRollbackOnly();
        }));

        assertThat(fans()).containsExactly("ada", "cy");
        assertThat(view.parked()).hasSize(1);
    }

    @Test
    void aNewTransactionThroughTheProxyStaysApartFromTheView() throws Exception {
        viewsSource = new TransactionAwareDataSourceProxy(database);
        manager = new JdbcTransactionManager(viewsSource);
        JdbcTemplate template = new JdbcTemplate(viewsSource);
        TransactionTemplate apart = new TransactionTemplate(manager);
        apart.setPropagationBehavior(TransactionDefinition.PROPAGATION_REQUIRES_NEW);

        RunningView view = run((fan, _) -> {
            template.update("INSERT INTO fans VALUES (?)", fan);
            apart.executeWithoutResult(transaction -> {
                template.update("INSERT INTO fans VALUES (?)", fan + " undone");
                transaction.setRollbackOnly();
            });
        });

        assertThat(view.parked()).isEmpty();
        assertThat(fans()).containsExactly("ada", "bo", "cy");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "wrapped for the views",
                "wrapped for the manager",
                "routed",
                "wrapped by a library",
                "Hibernate's"
            })
    void aManagerOfTheDatabaseThatCannotJoinStopsTheStart(String how) {
        switch (how) {
            case "wrapped for the views" -> viewsSource = new DelegatingDataSource(database);
            case "wrapped for the manager" -> manager = new JdbcTransactionManager(new DelegatingDataSource(database));
            case "routed" -> {
                var router = new IsolationLevelDataSourceRouter();
                router.setTargetDataSources(Map.of(TransactionDefinition.ISOLATION_SERIALIZABLE, database));
                router.afterPropertiesSet();
                manager = new JdbcTransactionManager(router);
            }
            case "wrapped by a library" ->
                viewsSource = (DataSource) Proxy.newProxyInstance(
                        getClass().getClassLoader(),
                        new Class<?>[] {DataSource.class},
                        (proxy, method, arguments) -> method.getName().equals("equals")
                                ? System.identityHashCode(proxy) == System.identityHashCode(arguments[0])
                                : method.invoke(database, arguments));
            default -> {
                var hibernate = new HibernateTransactionManager();
                hibernate.setSessionFactory(unit.getObject().unwrap(SessionFactory.class));
                hibernate.setDataSource(database);
                manager = hibernate;
            }
        }

        assertThatThrownBy(() -> run((_, _) -> {}))
                .rootCause()
                .hasMessageContainingAll("could not join the views' transactions", "a pool that no manager uses");
    }

    @Test
    void jpaCommitsNothingIfTheViewsTransactionEndsAsItFlushes() throws Exception {
        jdbc.execute("""
                CREATE FUNCTION take_over() RETURNS trigger LANGUAGE plpgsql AS $$
                BEGIN PERFORM pg_terminate_backend(NEW.name::int, 60000); RETURN NEW; END $$;
                CREATE TRIGGER take_over BEFORE INSERT ON fans FOR EACH ROW EXECUTE FUNCTION take_over()""");
        AtomicBoolean wasEnded = new AtomicBoolean();

        run((_, sql) -> {
            if (wasEnded.getAndSet(true)) return;
            entities.persist(new Fan(sql.query("SELECT pg_backend_pid()", row -> row.getString(1))
                    .getFirst()));
        });

        assertThat(fans()).isEmpty();
    }

    private void transactional(Runnable work) {
        new TransactionTemplate(manager).executeWithoutResult(_ -> work.run());
    }

    private void listen(TransactionPhase phase, Consumer<String> listener) {
        var adapter = TransactionalApplicationListener.<Object>forPayload(phase, fan -> listener.accept((String) fan));
        application.addApplicationListener(event -> {
            if (event instanceof PayloadApplicationEvent<?> published)
                adapter.onApplicationEvent(new PayloadApplicationEvent<>(this, published.getPayload()));
        });
    }

    private RunningView run(Handler handler) throws InterruptedException {
        return run(handler, 3);
    }

    private RunningView run(Handler handler, int batchSize) throws InterruptedException {
        View seats = View.named("seats", Query.ofTypes("SeatSold"))
                .table("seats", "fan VARCHAR PRIMARY KEY")
                .partitionedBy("fan:", 1)
                .batchSize(batchSize)
                .onFailure(FailurePolicy.park().withAttempts(1))
                .onEvent((event, sql) -> handler.handle(event.tagValue("fan:"), sql));
        application.registerBean(PlatformTransactionManager.class, () -> manager);
        application.registerBean(KestrelViews.class, () -> new KestrelViews(client, List.of(seats), viewsSource));
        application.refresh();
        RunningView view = application.getBean(KestrelViews.class).get("seats");
        assertThat(view.await(Position.of(3), PATIENCE)).isTrue();
        return view;
    }

    private List<String> fans() {
        return jdbc.queryForList("SELECT name FROM fans ORDER BY name", String.class);
    }
}
