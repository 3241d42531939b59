package io.kestrel.consensus.peer;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** The frames that wait for a connection's writer. Bounded, and able to prove that one never left. */
final class FrameQueue {
    private final ReentrantLock lock = new ReentrantLock();
    private final java.util.concurrent.locks.Condition filled = lock.newCondition();
    private final ArrayDeque<Frame> frames = new ArrayDeque<>();
    private final long limitBytes;
    private long queuedBytes;
    private long highestTaken;
    private boolean closed;

    FrameQueue(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** False if the outbox is full or closed. */
    boolean offer(Frame frame) {
        lock.lock();
        try {
            if (closed || (!frames.isEmpty() && queuedBytes + frame.sizeBytes() > limitBytes)) return false;
            frames.add(frame);
            queuedBytes += frame.sizeBytes();
            filled.signal();
            return true;
        } finally {
            lock.unlock();
        }
    }

    /** True if the frame was still waiting, and so will never be sent. */
    boolean withdraw(long call) {
        lock.lock();
        try {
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
        } finally {
            lock.unlock();
        }
    }

    /** Null once closed, or if it is empty and the caller will not wait. */
    @Nullable
    Frame take(boolean wait) {
        lock.lock();
        try {
            while (wait && frames.isEmpty() && !closed) filled.awaitUninterruptibly();
            Frame frame = closed ? null : frames.poll();
            if (frame != null) {
                queuedBytes -= frame.sizeBytes();
                highestTaken = Math.max(highestTaken, frame.call());
            }
            return frame;
        } finally {
            lock.unlock();
        }
    }

    void close() {
        lock.lock();
        try {
            closed = true;
            filled.signal();
        } finally {
            lock.unlock();
        }
    }
}
