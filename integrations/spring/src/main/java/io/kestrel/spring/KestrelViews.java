package io.kestrel.spring;

import io.kestrel.client.KestrelClient;
import io.kestrel.views.RunningView;
import io.kestrel.views.View;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.function.Supplier;
import javax.sql.DataSource;
import org.springframework.beans.factory.BeanFactory;
import org.springframework.beans.factory.BeanFactoryAware;
import org.springframework.beans.factory.support.DefaultListableBeanFactory;
import org.springframework.context.SmartLifecycle;
import org.springframework.util.ClassUtils;

/** Runs views while the application does. Inject it to wait for one, or to see to its parked events. */
public final class KestrelViews implements SmartLifecycle, BeanFactoryAware {
    private static final boolean HAS_SPRING_JDBC = ClassUtils.isPresent(
            "org.springframework.jdbc.datasource.ConnectionHolder", KestrelViews.class.getClassLoader());

    private final KestrelClient client;
    private final Supplier<List<View>> definitions;
    private final Supplier<DataSource> database;
    private volatile List<RunningView> running = List.of();
    private volatile boolean started;
    private volatile BeanFactory beans = new DefaultListableBeanFactory();

    /** For a bean of your own, which chooses the views that this process runs, or their database. */
    public KestrelViews(KestrelClient client, List<View> views, DataSource database) {
        this(client, () -> views, () -> database);
    }

    /** They are asked late, so that a view may depend on a bean that depends on this one, and no view needs no database. */
    KestrelViews(KestrelClient client, Supplier<List<View>> definitions, Supplier<DataSource> database) {
        this.client = client;
        this.definitions = definitions;
        this.database = database;
    }

    /** The view of this name, in the highest version that runs here. Ask each time, since a context may be restarted. */
    public RunningView get(String name) {
        return running.stream()
                .filter(each -> each.view().name().equals(name))
                .max(Comparator.comparingInt(each -> each.view().version()))
                .orElseThrow(() -> new NoSuchElementException(
                        started
                                ? "there is no view " + name + " among " + definitions()
                                : "the views run only between the application's start and its stop"));
    }

    /** Empty unless the application is running. */
    public List<RunningView> all() {
        return running;
    }

    List<View> definitions() {
        return definitions.get();
    }

    @Override
    public synchronized void start() {
        if (started) return;
        Set<String> seen = new HashSet<>();
        List<RunningView> begun = new ArrayList<>();
        try {
            for (View view : definitions()) {
                if (!seen.add(view.toString())) throw new IllegalStateException("two beans define " + view);
                DataSource source = database.get();
                begun.add(
                        HAS_SPRING_JDBC
                                ? SpringTransactions.start(view, client, source, beans)
                                : view.start(client, source));
            }
        } catch (RuntimeException e) {
            // Spring does not stop a bean whose start failed.
            begun.forEach(RunningView::close);
            throw e;
        }
        running = List.copyOf(begun);
        started = true;
    }

    @Override
    public void setBeanFactory(BeanFactory beans) {
        this.beans = beans;
    }

    @Override
    public synchronized void stop() {
        List<RunningView> ending = running;
        started = false;
        running = List.of();
        ending.forEach(RunningView::close);
    }

    @Override
    public boolean isRunning() {
        return started;
    }

    /** Before web servers and listeners, which need the views' tables, and so it stops after them. */
    @Override
    public int getPhase() {
        return 0;
    }
}
