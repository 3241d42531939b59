package io.kestrel.cli.memory;

import io.kestrel.cli.memory.Load.Kept;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** What a connection can hold without a whole request, for a stranger and for a token. Each character here is one byte. */
final class Connections {
    private static final int COPIES = 64;
    private static final String PREFACE =
            "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(Http2FrameTypes.SETTINGS, 0, 0, "");
    private static final String STRANGER = "GET /v1/status HTTP/1.1\r\nHost: localhost\r\n";
    /** All but the end of the largest TLS record. */
    private static final String UNFINISHED_RECORD = "\27\3\3\100\0" + "x".repeat(16_000);
    /** The first record of a ClientHello that claims to be far longer. */
    private static final String UNFINISHED_HELLO = "\26\3\1\76\204\1\0\77\377" + "x".repeat(16_000);

    final List<Load> loads = new ArrayList<>();

    Connections(boolean tls) {
        add("HTTP: silent", clients -> clients.connect(clients.node.httpPort));
        add("gRPC: silent", clients -> clients.connect(clients.node.grpcPort));
        overHttp();
        overHttp2();
        if (!tls) return;
        add("TLS: an unfinished hello", clients -> write(clients.connect(clients.node.httpPort), UNFINISHED_HELLO));
        unfinishedRecord("a stranger's", false, _ -> "G");
        unfinishedRecord("after a request", false, clients -> clients.head("GET", "/healthz") + "\r\n");
        unfinishedRecord("after a call", true, clients -> PREFACE + call(clients.authorization, 0));
    }

    private void overHttp() {
        String shortHeaders =
                IntStream.range(0, 120).mapToObj(i -> "h" + i + ":v\r\n").collect(Collectors.joining());
        String longHeader = "h: " + "v".repeat(31_000) + "\r\n";
        String longUrl = "/v1/status?" + "q".repeat(140_000);
        for (boolean known : List.of(false, true)) {
            String who = known ? "after a request, " : "a stranger, ";
            Function<Clients, String> first = clients -> known ? clients.head("GET", "/healthz") + "\r\n" : "";
            http(who + "one byte", first.andThen(sent -> sent + "G"));
            http(who + "an unfinished URL", first.andThen(sent -> sent + "GET " + longUrl));
            http(who + "unfinished short headers", first.andThen(sent -> sent + STRANGER + shortHeaders));
            http(who + "an unfinished long header", first.andThen(sent -> sent + STRANGER + longHeader + "h"));
            http(
                    who + "the longest head that is free",
                    first.andThen(sent -> sent + STRANGER + "h: " + "v".repeat(4500) + "\r\nh"));
            http(
                    who + "the most headers that are free",
                    first.andThen(sent -> sent + STRANGER + shortHeaders.substring(0, 600)));
            http(
                    who + "a whole long URL without a token",
                    first.andThen(sent -> sent + "GET " + longUrl + " HTTP/1.1\r\n\r\n"));
            http(
                    who + "pipelined requests without a token",
                    first.andThen(sent -> sent + (STRANGER + "\r\n").repeat(100)));
        }
        http(
                "requests behind a subscription",
                clients -> clients.head("GET", "/v1/subscribe?query={\"items\":[{\"tags\":[\"!\"]}]}") + "\r\n"
                        + (clients.head("GET", "/") + "\r\n").repeat(100));
        for (int bytes : List.of(1, 33_000, 270_000))
            http(
                    "an unfinished body of " + bytes,
                    clients ->
                            clients.head("POST", "/v1/append") + "Content-Length: 1000000\r\n\r\n" + " ".repeat(bytes));
    }

    private void overHttp2() {
        for (boolean known : List.of(false, true)) {
            String who = known ? "after a call, " : "a stranger, ";
            Function<Clients, String> first = clients -> PREFACE + call(known ? clients.authorization : "wrong", 0);
            http2(who + "nothing more", first);
            http2(
                    who + "an unfinished frame",
                    first.andThen(sent -> sent
                            + frame(Http2FrameTypes.DATA, 0, 1, "x".repeat(16_000))
                                    .substring(0, 15_000)));
            http2(
                    who + "unfinished headers",
                    first.andThen(sent -> sent + frame(Http2FrameTypes.HEADERS, 0, 3, "x".repeat(16_000))));
            http2(
                    who + "a full table of headers",
                    clients -> PREFACE + call(known ? clients.authorization : "wrong", 110));
        }
        http2(
                "an unfinished message",
                clients -> PREFACE + call(clients.authorization, 0) + frame(Http2FrameTypes.DATA, 0, 1, "\0\0\1\0\0x"));
    }

    private void http(String name, Function<Clients, String> bytes) {
        add("HTTP: " + name, clients -> clients.send(clients.node.httpPort, bytes.apply(clients)));
    }

    private void http2(String name, Function<Clients, String> bytes) {
        add("gRPC: " + name, clients -> clients.send(clients.node.grpcPort, bytes.apply(clients)));
    }

    private void unfinishedRecord(String name, boolean grpc, Function<Clients, String> first) {
        add("TLS: an unfinished record, " + name, clients -> {
            Socket socket = clients.connect(grpc ? clients.node.grpcPort : clients.node.httpPort);
            clients.send(socket, first.apply(clients));
            write(socket, UNFINISHED_RECORD);
        });
    }

    private void add(String name, Load.Sender sender) {
        loads.add(new Load(name, COPIES, Kept.IN_GATEWAY, sender));
    }

    private static void write(Socket socket, String bytes) throws IOException {
        socket.getOutputStream().write(bytes.getBytes(StandardCharsets.ISO_8859_1));
    }

    private static String call(String authorization, int moreHeaders) {
        Http2Headers headers = new DefaultHttp2Headers()
                .method("POST")
                .scheme("http")
                .path("/kestrel.v1.Store/Exchange")
                .set("content-type", "application/grpc")
                .set("authorization", authorization);
        for (int i = 0; i < moreHeaders; i++) headers.set("h" + i, "v");
        ByteBuf block = Unpooled.buffer();
        try {
            new DefaultHttp2HeadersEncoder().encodeHeaders(1, headers, block);
        } catch (Http2Exception e) {
            throw new AssertionError(e);
        }
        return frame(Http2FrameTypes.HEADERS, Http2Flags.END_HEADERS, 1, block.toString(StandardCharsets.ISO_8859_1));
    }

    private static String frame(byte type, int flags, int stream, String payload) {
        ByteBuf header = Unpooled.buffer()
                .writeMedium(payload.length())
                .writeByte(type)
                .writeByte(flags)
                .writeInt(stream);
        return header.toString(StandardCharsets.ISO_8859_1) + payload;
    }
}
