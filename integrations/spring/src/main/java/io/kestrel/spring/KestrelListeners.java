package io.kestrel.spring;

import io.kestrel.client.ConsumerWorker;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.ConsumerMessage;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.springframework.aop.scope.ScopedProxyUtils;
import org.springframework.aop.support.AopUtils;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.context.ApplicationContext;
import org.springframework.context.SmartLifecycle;
import org.springframework.core.MethodIntrospector;
import org.springframework.core.annotation.AnnotatedElementUtils;
import org.springframework.scheduling.annotation.AbstractAsyncConfiguration;
import org.springframework.scheduling.annotation.Async;
import org.springframework.scheduling.annotation.AsyncAnnotationBeanPostProcessor;
import org.springframework.util.ClassUtils;
import org.springframework.util.ReflectionUtils;

/** Runs a worker for each {@link KestrelListener}. It starts last and stops first, so handlers can use every other bean. */
public final class KestrelListeners implements BeanPostProcessor, SmartLifecycle {
    private record Found(String bean, Method method, KestrelListener settings) {}

    private final ApplicationContext context;
    private final Map<String, List<Found>> listeners = new ConcurrentHashMap<>();
    private final Set<Class<?>> withoutListeners = ConcurrentHashMap.newKeySet();
    private final List<ConsumerWorker> workers = new CopyOnWriteArrayList<>();
    private volatile boolean started;

    KestrelListeners(ApplicationContext context) {
        this.context = context;
    }

    /** Empty unless the application is running. */
    public List<ConsumerWorker> all() {
        return List.copyOf(workers);
    }

    @Override
    public Object postProcessAfterInitialization(Object bean, String name) {
        register(name, AopUtils.getTargetClass(bean));
        return bean;
    }

    private void register(String bean, Class<?> type) {
        // A scoped bean is called through its proxy, which has the plain name.
        if (withoutListeners.contains(type) || ScopedProxyUtils.isScopedTarget(bean)) return;
        MethodIntrospector.MetadataLookup<KestrelListener> lookUp =
                method -> AnnotatedElementUtils.findMergedAnnotation(method, KestrelListener.class);
        Map<Method, KestrelListener> found = MethodIntrospector.selectMethods(type, lookUp);
        if (found.isEmpty()) {
            withoutListeners.add(type);
            return;
        }
        if (started && !listeners.containsKey(bean))
            throw new IllegalStateException(
                    "the bean %s was made after the start, and its declared type hides its @KestrelListener. Declare it as %s."
                            .formatted(bean, type.getName()));
        found.keySet().forEach(method -> requireWorkable(method, type));
        listeners.put(
                bean,
                found.entrySet().stream()
                        .map(each -> new Found(bean, each.getKey(), each.getValue()))
                        .toList());
    }

    private void requireWorkable(Method method, Class<?> type) {
        if (!takesAMessage(method))
            throw new IllegalStateException("a @KestrelListener takes one ConsumerMessage, unlike " + method);
        if (method.getReturnType() != void.class)
            throw new IllegalStateException(
                    "a @KestrelListener returns void, since its work must be done by then, unlike " + method);
        boolean isAsync = AnnotatedElementUtils.hasAnnotation(method, Async.class)
                || AnnotatedElementUtils.hasAnnotation(type, Async.class);
        if (isAsync && (hasBean(AbstractAsyncConfiguration.class) || hasBean(AsyncAnnotationBeanPostProcessor.class)))
            throw new IllegalStateException(
                    "a @KestrelListener is acknowledged when it returns, so it cannot be @Async. Use its concurrency instead: "
                            + method);
    }

    private boolean hasBean(Class<?> type) {
        return context.getBeanNamesForType(type, false, false).length > 0;
    }

    @Override
    public synchronized void start() {
        if (started) return;
        try {
            makeLazyListeners();
            for (List<Found> ofOneBean : listeners.values()) ofOneBean.forEach(listener -> workers.add(work(listener)));
        } catch (RuntimeException e) {
            // Spring does not stop a bean whose start failed.
            stop();
            throw e;
        }
        started = true;
    }

    /** Nothing else need ever ask for a bean that is lazy or a prototype. */
    private void makeLazyListeners() {
        for (String name : context.getBeanNamesForType(Object.class, true, false)) {
            Class<?> type = context.getType(name, false);
            if (type == null || listeners.containsKey(name)) continue;
            register(name, ClassUtils.getUserClass(type));
            // Only the bean itself can show whether its class has the annotation that its declared type lacks.
            if (takesMessages(type) && context.isSingleton(name)) context.getBean(name);
        }
        for (String name : List.copyOf(listeners.keySet())) {
            if (standsForNull(context.getBean(name))) listeners.remove(name);
        }
    }

    /** Spring's stand-in for a factory method's null shows itself in no other way. */
    @SuppressWarnings("EqualsNull")
    private static boolean standsForNull(Object bean) {
        return bean.equals(null);
    }

    private static boolean takesMessages(Class<?> type) {
        ReflectionUtils.MethodFilter handlers = KestrelListeners::takesAMessage;
        return !MethodIntrospector.selectMethods(type, handlers).isEmpty();
    }

    private static boolean takesAMessage(Method method) {
        return List.of(method.getParameterTypes()).equals(List.of(ConsumerMessage.class));
    }

    /** Through the bean's proxy, so that {@code @Transactional} commits before the acknowledgement. */
    private ConsumerWorker work(Found listener) {
        Object bean = context.getBean(listener.bean());
        Method method = AopUtils.selectInvocableMethod(listener.method(), bean.getClass());
        ReflectionUtils.makeAccessible(method);
        return context.getBean(KestrelClient.class)
                .consumers()
                .work(
                        context.getEnvironment()
                                .resolveRequiredPlaceholders(listener.settings().value()),
                        listener.settings().concurrency(),
                        message -> invoke(method, bean, message));
    }

    private static void invoke(Method method, Object bean, ConsumerMessage message) throws Exception {
        try {
            method.invoke(bean, message);
        } catch (InvocationTargetException e) {
            if (e.getCause() instanceof Error error) throw error;
            throw e.getCause() instanceof Exception cause ? cause : e;
        }
    }

    @Override
    public synchronized void stop() {
        started = false;
        workers.forEach(ConsumerWorker::close);
        workers.clear();
    }

    @Override
    public boolean isRunning() {
        return started;
    }
}
