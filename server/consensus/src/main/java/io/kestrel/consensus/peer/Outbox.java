package io.kestrel.consensus.peer;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * Sends a connection's frames in order. It is bounded, can prove that a frame never left, and makes no sender wait.
 *
 * <p>One thread at a time has the turn to write. A sender that finds it free writes its own frame, and any that join it
 * meanwhile, so the usual frame wakes no thread of this process. A large frame, a full socket or a steady stream from other
 * senders makes it pass the turn to a background thread, which may wait, and keeps it until the queue is empty.
 */
final class Outbox {
    /** No sender is kept from its own work for longer by the frames of others. */
    private static final int MOST_WRITES_BY_A_SENDER = 3;

    private static final Executor WRITERS = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("peer-writer-", 1).factory());

    private record Output(SendBuffer buffer, boolean packs, Runnable onFailure) {}

    private final ArrayDeque<Frame> frames = new ArrayDeque<>();
    private final long limitBytes;
    private volatile @Nullable Output output;
    private long queuedBytes;
    private long highestTaken;
    /** At first it is the turn of whoever will {@link #open} this. */
    private boolean turnIsTaken = true;

    private boolean closed;

    Outbox(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /**
     * Until now, frames have only queued.
     *
     * @param packs whether frames are {@linkplain FrameCompression compressed}
     */
    void open(PeerSocket socket, boolean packs, Runnable onFailure) {
        output = new Output(new SendBuffer(socket), packs, onFailure);
        writeWithoutWaiting();
    }

    /** False if the outbox is full or closed. */
    boolean offer(Frame frame) {
        synchronized (this) {
            if (closed || (!frames.isEmpty() && queuedBytes + frame.sizeBytes() > limitBytes)) return false;
            frames.add(frame);
            queuedBytes += frame.sizeBytes();
            if (turnIsTaken) return true;
            turnIsTaken = true;
        }
        writeWithoutWaiting();
        return true;
    }

    /** True if the frame was still waiting, and so will never be sent. */
    synchronized boolean withdraw(long call) {
        // Calls queue in nearly the order of their numbers, so this spares a search for each one that has left.
        if (call <= highestTaken) return false;
        for (Iterator<Frame> waiting = frames.iterator(); waiting.hasNext(); ) {
            Frame frame = waiting.next();
            if (frame.call() == call) {
                waiting.remove();
                queuedBytes -= frame.sizeBytes();
                return true;
            }
        }
        return false;
    }

    synchronized void close() {
        closed = true;
    }

    private void writeWithoutWaiting() {
        Output to = Objects.requireNonNull(output);
        orFail(to, () -> {
            for (int write = 0; write < MOST_WRITES_BY_A_SENDER; write++) {
                while (take(to.buffer.room()) instanceof Frame frame)
                    (to.packs ? FrameCompression.pack(frame) : frame).writeTo(to.buffer);
                if (!to.buffer.flushWithoutWaiting()) break;
                if (endTurnIfEmpty()) return;
            }
            WRITERS.execute(() -> orFail(to, () -> writeAll(to)));
        });
    }

    private void writeAll(Output to) throws IOException {
        do {
            while (take(Integer.MAX_VALUE) instanceof Frame frame) {
                if (to.packs) FrameCompression.writeAll(frame, () -> take(Integer.MAX_VALUE), to.buffer);
                else frame.writeTo(to.buffer);
            }
            to.buffer.flush();
        } while (!endTurnIfEmpty());
    }

    private interface Writing {
        void run() throws IOException;
    }

    /** After any failure half a frame may have left, so the turn is never given back. */
    private static void orFail(Output to, Writing writing) {
        try {
            writing.run();
        } catch (IOException _) {
            // The reader fails next, and reports it.
            to.onFailure.run();
        } catch (RuntimeException | Error e) {
            to.onFailure.run();
            throw e;
        }
    }

    /** The next frame, unless it is larger than this. */
    private synchronized @Nullable Frame take(int mostBytes) {
        Frame frame = closed ? null : frames.peek();
        if (frame == null || frame.sizeBytes() > mostBytes) return null;
        frames.remove();
        queuedBytes -= frame.sizeBytes();
        highestTaken = Math.max(highestTaken, frame.call());
        return frame;
    }

    private synchronized boolean endTurnIfEmpty() {
        if (closed || frames.isEmpty()) turnIsTaken = false;
        return !turnIsTaken;
    }
}
