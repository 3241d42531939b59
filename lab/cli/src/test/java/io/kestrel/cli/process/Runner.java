package io.kestrel.cli.process;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.util.function.Consumer;

/** A client under test, behind the protocol of clients/README.md. */
interface Runner extends AutoCloseable {
    ObjectMapper JSON = new ObjectMapper();

    /** Returns at once. Only a subscription has more than one reply. */
    void send(JsonNode command, Consumer<JsonNode> replies);

    @Override
    void close();
}
