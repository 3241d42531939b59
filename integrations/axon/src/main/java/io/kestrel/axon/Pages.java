package io.kestrel.axon;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.axonframework.messaging.core.MessageStream;
import org.axonframework.messaging.eventhandling.EventMessage;

/** Where a {@link PagedStream} gets its entries. It asks for one page at a time. */
interface Pages {
    record Page(List<MessageStream.Entry<EventMessage>> entries, boolean last) {}

    CompletableFuture<Page> next();

    default void close() {}
}
