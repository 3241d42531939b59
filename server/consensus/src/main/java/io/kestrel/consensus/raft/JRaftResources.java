package io.kestrel.consensus.raft;

import com.alipay.sofa.jraft.util.ThreadPoolsFactory;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** The threads and buffers that JRaft keeps for the whole process. */
final class JRaftResources {
    /** Sends each new entry to each follower. JRaft's own pool times every task, which costs a tenth as much as the send. */
    private static final ThreadPoolExecutor SENDERS = new ThreadPoolExecutor(
            2,
            Math.max(64, 2 * Runtime.getRuntime().availableProcessors()),
            1,
            TimeUnit.MINUTES,
            new SynchronousQueue<>(),
            Thread.ofPlatform().daemon().name("jraft-sender-", 1).factory());

    private JRaftResources() {}

    /** Before any class of JRaft's is loaded. */
    static void limit() {
        // It would keep hundreds of spare lists for each thread.
        System.setProperty("jraft.recyclers.maxCapacityPerThread", "0");
        // These would each keep a thread for every core. They still grow when all their threads are busy.
        System.setProperty("jraft.internal.closure.threadpool.size.min", "1");
        System.setProperty("jraft.rpc.closure.threadpool.size.min", "1");
    }

    static void provideFor(String group) {
        try {
            ThreadPoolsFactory.registerThreadPool(group, SENDERS);
        } catch (IllegalArgumentException _) {
            // An earlier start of this node, which met damage, has done so.
        }
    }
}
