package io.kestrel.spring;

import io.kestrel.client.ConsumerWorker;
import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Makes a bean's method a worker of a consumer, for as long as the application runs. It takes one {@code ConsumerMessage}, which is
 * acknowledged when it returns, and tried again if it throws.
 */
@Documented
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
public @interface KestrelListener {
    /** The consumer's name, in which placeholders are resolved. The application does not start if the cluster says that there is none. */
    String value();

    /** On how many threads the method may run at once. */
    int concurrency() default ConsumerWorker.DEFAULT_CONCURRENCY;
}
