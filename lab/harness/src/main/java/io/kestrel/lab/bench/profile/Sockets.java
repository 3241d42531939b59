package io.kestrel.lab.bench.profile;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What the TCP connections between some processes of this machine have carried so far, as {@code ss} tells it. */
record Sockets(Map<Ends, Sent> sent) {
    /** A connection's addresses, as one of its sockets sees them. */
    record Ends(String own, String other) {
        @SuppressWarnings("ArgumentSelectionDefectChecker")
        Ends reversed() {
            return new Ends(other, own);
        }
    }

    /** @param packets those with data in them. On loopback each may hold 64 KiB. */
    record Sent(long pid, long bytes, long packets) {}

    /** What went from one process to another. */
    record Flow(long fromPid, long toPid, long bytes, long packets) {}

    private static final Pattern SOCKET =
            Pattern.compile("(?m)^\\S+\\s+\\d+\\s+\\d+\\s+(\\S+)\\s+(\\S+)\\s+users:.*?pid=(\\d+).*\\n(\\s.*)");

    /** Empty if {@code ss} is not installed. */
    static Optional<Sockets> now() {
        return Tool.start("ss", "--tcp", "--info", "--numeric", "--processes", "--no-header")
                .map(Tool::finish)
                .map(Sockets::parse);
    }

    static Sockets parse(String output) {
        Map<Ends, Sent> sent = new HashMap<>();
        for (Matcher socket = SOCKET.matcher(output); socket.find(); ) {
            String figures = socket.group(4);
            sent.put(
                    new Ends(plain(socket.group(1)), plain(socket.group(2))),
                    new Sent(
                            Long.parseLong(socket.group(3)),
                            figure(figures, "bytes_sent"),
                            figure(figures, "data_segs_out")));
        }
        return new Sockets(sent);
    }

    /** One for each socket that is still open, and whose other end is on this machine. */
    List<Flow> since(Sockets earlier) {
        List<Flow> flows = new ArrayList<>();
        sent.forEach((ends, now) -> {
            Sent before = earlier.sent.getOrDefault(ends, new Sent(now.pid, 0, 0));
            if (sent.get(ends.reversed()) instanceof Sent back)
                flows.add(new Flow(now.pid, back.pid, now.bytes - before.bytes, now.packets - before.packets));
        });
        return flows;
    }

    /** One end may see an IPv4 address as an IPv6 one. */
    private static String plain(String address) {
        return address.replaceFirst("^\\[::ffff:(.*)]", "$1");
    }

    /** {@code ss} leaves out a zero. */
    private static long figure(String figures, String name) {
        Matcher figure = Pattern.compile("\\b" + name + ":(\\d+)").matcher(figures);
        return figure.find() ? Long.parseLong(figure.group(1)) : 0;
    }
}
