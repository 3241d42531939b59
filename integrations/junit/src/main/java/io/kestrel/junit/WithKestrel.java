package io.kestrel.junit;

import java.lang.annotation.ElementType;
import java.lang.annotation.Inherited;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Gives a test a node, through any parameter of type {@code KestrelClient} or {@link EmbeddedKestrel}.
 *
 * <p>Each test gets an empty one, which its {@code @BeforeEach} methods see too. If a {@code @BeforeAll} method or a
 * constructor asks for one, the whole class shares that.
 */
@Target({ElementType.TYPE, ElementType.METHOD})
@Retention(RetentionPolicy.RUNTIME)
@Inherited
@ExtendWith(KestrelExtension.class)
public @interface WithKestrel {}
