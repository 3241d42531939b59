package io.kestrel.client.records;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Makes a tag of a record's component: {@code @EventTag String seat} gives {@code seat:A1}. It may be a string, a whole
 * number, a boolean, an enum, a UUID, a date, or a record that wraps one of those. A collection gives a tag for each element,
 * and an {@code Optional} gives one or none. A null is refused, since an event without its tag would escape its rules.
 */
@Documented
@Target(ElementType.RECORD_COMPONENT)
@Retention(RetentionPolicy.RUNTIME)
public @interface EventTag {
    /** What stands before the colon. The default is the component's name. */
    String value() default "";
}
