/** Kestrel in a Spring Boot application: see {@link io.kestrel.spring.KestrelAutoConfiguration}. */
package io.kestrel.spring;
