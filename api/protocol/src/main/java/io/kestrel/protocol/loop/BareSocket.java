package io.kestrel.protocol.loop;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelOutboundHandler;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Spares the usual message Netty's queue. It sends nothing unless the socket is native, with nothing such as TLS before it. */
public final class BareSocket {
    private final Channel channel;
    private final @Nullable Socket socket;

    /** Every handler that writes must be in the channel's pipeline already. */
    public BareSocket(Channel channel) {
        this.channel = channel;
        boolean plain = channel.pipeline().get(ChannelOutboundHandler.class) == null;
        this.socket = plain && channel instanceof UnixChannel unix && unix.fd() instanceof Socket fd ? fd : null;
    }

    /** Gives the kernel what it will take, if nothing is queued ahead. Returns whether that was all. The rest is left to be read. */
    public boolean trySend(ByteBuf out) {
        if (socket == null || !out.hasMemoryAddress()) return false;
        // There is no queue once the channel has closed, when its descriptor may be another's.
        ChannelOutboundBuffer queue = channel.unsafe().outboundBuffer();
        if (queue == null || !queue.isEmpty()) return false;
        try {
            out.skipBytes(socket.sendAddress(out.memoryAddress(), out.readerIndex(), out.writerIndex()));
        } catch (IOException broken) {
            // Netty's own write fails in turn, and ends the connection.
        }
        return !out.isReadable();
    }
}
