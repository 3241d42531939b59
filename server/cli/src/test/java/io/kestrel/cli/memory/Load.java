package io.kestrel.cli.memory;

import java.io.IOException;

/** Many copies of one request, or of one misuse of a connection. */
record Load(String name, int count, Kept kept, Sender sender) {
    /** Where each copy comes to rest. */
    enum Kept {
        /** In the node, which is stalled. */
        WAITING,
        /** The node has answered, or delivers, and the client does not read. */
        UNREAD,
        /** It never reaches the node. */
        IN_GATEWAY
    }

    interface Sender {
        void send(Clients clients) throws IOException;
    }

    @Override
    public String toString() {
        return name;
    }
}
