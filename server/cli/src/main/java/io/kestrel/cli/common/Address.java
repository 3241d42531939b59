package io.kestrel.cli.common;

import io.kestrel.consensus.peer.Sockets;
import io.kestrel.model.AddressList;
import java.net.InetSocketAddress;
import java.util.List;
import picocli.CommandLine.TypeConversionException;

/** A {@code host:port} as given on the command line. */
public record Address(String host, int port) {
    private static final int HIGHEST_PORT = 65_535;

    public static Address parse(String text) {
        int colon = text.lastIndexOf(':');
        String digits = text.substring(colon + 1);
        int port = digits.matches("[0-9]{1,5}") ? Integer.parseInt(digits) : 0;
        if (colon < 1 || port < 1 || port > HIGHEST_PORT || text.contains("/")) {
            throw new TypeConversionException("'" + text + "' is not HOST:PORT, such as 127.0.0.1:50051");
        }
        return new Address(text.substring(0, colon).strip(), port);
    }

    public InetSocketAddress resolve() {
        InetSocketAddress address = Sockets.resolve(toString());
        if (address.isUnresolved()) {
            // Not "invalid", after which a service manager gives up: the name service may only be late.
            throw new CommandFailure(
                    ExitCode.FAILED,
                    "The host of " + this + " is not known. Check its spelling, and the name service.");
        }
        return address;
    }

    /** Judged by what the name resolves to. */
    public boolean isLoopback() {
        return resolve().getAddress().isLoopbackAddress();
    }

    public boolean isWildcard() {
        return host.equals("0.0.0.0") || host.equals("[::]");
    }

    @Override
    public String toString() {
        return host + ":" + port;
    }

    /** For an option that takes {@code ID@host:port,host:port}. */
    public static AddressList parseList(String option, List<String> given) {
        try {
            AddressList list = AddressList.parse(given);
            list.addresses().forEach(Address::parse);
            return list;
        } catch (IllegalArgumentException | TypeConversionException e) {
            throw CommandFailure.invalid("Invalid value for option '" + option + "': " + e.getMessage());
        }
    }
}
