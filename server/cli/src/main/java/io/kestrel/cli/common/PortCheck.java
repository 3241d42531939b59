package io.kestrel.cli.common;

import java.io.IOException;
import java.net.ServerSocket;

/** Finds a taken port before anything is written, and before a stranger who listens there is taken for our node. */
public final class PortCheck {
    private PortCheck() {}

    public static void requireFree(Address address, String remedy) {
        try (var socket = new ServerSocket()) {
            socket.bind(address.resolve());
        } catch (IOException e) {
            throw new CommandFailure(
                    ExitCode.FAILED, "Cannot listen on %s: %s. %s".formatted(address, e.getMessage(), remedy));
        }
    }
}
