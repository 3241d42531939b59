package io.kestrel.junit;

import io.kestrel.client.KestrelClient;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;

/** Keeps the node in the store of whichever context first asks for it. JUnit closes it when that context ends. */
final class KestrelExtension implements ParameterResolver {
    private static final ExtensionContext.Namespace NAMESPACE =
            ExtensionContext.Namespace.create(KestrelExtension.class);

    /** JUnit 5.12, which Spring Boot 3.5 brings, closes only what has the older of these two interfaces. */
    @SuppressWarnings("deprecation")
    private record Held(EmbeddedKestrel kestrel) implements AutoCloseable, ExtensionContext.Store.CloseableResource {
        @Override
        public void close() {
            kestrel.close();
        }
    }

    @Override
    public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
        Class<?> type = parameter.getParameter().getType();
        return type == KestrelClient.class || type == EmbeddedKestrel.class;
    }

    @Override
    public Object resolveParameter(ParameterContext parameter, ExtensionContext context) {
        EmbeddedKestrel kestrel = context.getStore(NAMESPACE)
                .getOrComputeIfAbsent(Held.class, _ -> new Held(EmbeddedKestrel.start()), Held.class)
                .kestrel();
        return parameter.getParameter().getType() == KestrelClient.class ? kestrel.client() : kestrel;
    }
}
