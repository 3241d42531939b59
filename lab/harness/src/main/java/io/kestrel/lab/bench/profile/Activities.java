package io.kestrel.lab.bench.profile;

import java.util.List;
import java.util.regex.Pattern;

/**
 * Says what a sampled stack was doing. This table is all that knows the product's threads and classes. When those change, the
 * row {@link #UNMATCHED} grows, and the report's folder lists its stacks.
 */
final class Activities {
    static final String UNMATCHED = "Unmatched";
    /** The benchmark's own work, and that of the application. All else in its process is the client library's. */
    static final String LOAD = "Load, ledger, ticket rules";

    private static final String BOOKKEEPING = "Call bookkeeping, decide()";

    private enum Where {
        /** The first such row that is found in the stack wins. A stack begins with its thread: {@code [name tid=1];}. */
        STACK,
        /** Otherwise the innermost frame that any such row is found in decides. */
        FRAME
    }

    private record Row(String activity, Where where, Pattern pattern) {}

    private static final String THREAD = "^\\[[^;]*";
    private static final String SOCKET_CALL =
            "sock_(sendmsg|recvmsg|write|read)|SocketDispatcher\\.|unix/Socket\\.(recv|send)|FileDescriptor\\.(write|read)";

    private static final List<Row> ROWS = List.of(
            stack("JIT", THREAD + "C[12] Compiler|CompileBroker::"),
            stack("GC threads", THREAD + "(Shenandoah|VM Thread|VM Periodic|GC Thread|G1 |ZWorker|ZDriver)"),
            stack("Index: flush, compaction", THREAD + "(index-|rocksdb)"),
            stack("Scrub", THREAD + "scrub"),
            stack("Cold look-ups", THREAD + "kestrel-cold"),
            stack(
                    "Wake-ups, naps, polls",
                    "Unsafe_(Park|Unpark)|futex|;schedule_\\[k]|epoll_?[pP]?[wW]ait|eventfd|eventFd|timerfd|sched_yield|ForkJoinPool\\.(deactivate|awaitWork)|FairPool\\.acquire"),
            stack("Kernel sockets, peers", THREAD + "peer.*(sys_poll|" + SOCKET_CALL + ")"),
            stack("Kernel sockets, clients", SOCKET_CALL),
            stack("Hash", "Batch\\.digest|SHA2|sha256"),
            stack("Log write, sync", THREAD + "(JRaft-LogManager|log-upkeep)"),
            stack("Index: memtable", THREAD + "indexer"),
            stack("Compress", THREAD + "kestrel-propose"),
            stack("Resolve", "commit/BundleLookUp"),
            stack("Bundles", THREAD + "kestrel-(uplink|front|check)|commit/(Intake|Shipment|Witness)"),
            stack("Follow-ups", THREAD + "kestrel-(costly-)?follow"),
            stack("Consumers", "node/consumer/|ConsumerCalls|MessagesCodec"),
            stack("Sequence", THREAD + "kestrel-commit"),
            stack("Replication", THREAD + "(JRaft|jraft|n\\d+-)"),
            stack(LOAD, "lab/bench/(audit|measure/(Meter|Waits))"),
            stack("Subscriptions", THREAD + "subscri|client/Feed|Subscri(ption|bers)|EventPack|LiveDeliveries"),
            stack("Reads", THREAD + "kestrel-read|read/Reads\\.|grpc/(TagReads|ReadQueue)"),
            stack("Resolve", THREAD + "kestrel-resolve|commit/(Resolver|Front)\\."),
            stack(BOOKKEEPING, THREAD + "kestrel-(deadlines|verdicts)"),
            frame(LOAD, "kestrel/(lab|tickets)/"),
            frame("Admission", "node/admission/|gateway/call/|client/flow/"),
            frame(
                    "Decode, validate, encode",
                    "PlainRequest|PlainFields|NameCache|RequestParser|RequestsReader|model/(Limits|Names)|protocol/direct|log/batch|sequencer/flat"),
            frame("HTTP/2, Netty", "io/netty|io/grpc|client/transport|Http2|GrpcStream|MessageReader|NappingIo"),
            frame(
                    BOOKKEEPING,
                    "client/decision/|kestrel/client/[A-Z]|gateway/grpc/|node/commit/|node/[A-Z]|kestrel-answers"));

    private Activities() {}

    /** @param stack its frames from the thread inwards, with semicolons between them */
    static String of(String stack) {
        for (Row row : ROWS) {
            if (row.where == Where.STACK && row.pattern.matcher(stack).find()) return row.activity;
        }
        for (String frame : List.of(stack.split(";", -1)).reversed()) {
            for (Row row : ROWS) {
                if (row.where == Where.FRAME && row.pattern.matcher(frame).find()) return row.activity;
            }
        }
        return UNMATCHED;
    }

    private static Row stack(String activity, String pattern) {
        return new Row(activity, Where.STACK, Pattern.compile(pattern));
    }

    private static Row frame(String activity, String pattern) {
        return new Row(activity, Where.FRAME, Pattern.compile(pattern));
    }
}
