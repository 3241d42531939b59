/** Loaded only by name, and only if the application has JPA. Nothing here is for applications. */
package io.kestrel.spring.jpa;
