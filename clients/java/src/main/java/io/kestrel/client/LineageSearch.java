package io.kestrel.client;

import io.kestrel.client.flow.Promise;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.Causes;
import io.kestrel.model.Consistency;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.ReadResult;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Holds a client's calls until a ready node of its history has listed the ancestors, without which no cursor can be converted. A client
 * that was given a history needs no {@link Discovery}, and so has yet to hear them.
 */
final class LineageSearch {
    private static final int ASK_EVERY_TICKS = Loop.ticksIn(100);

    private final ClusterRoute route;
    private final Set<Node> asking = new HashSet<>();
    private final List<Call<?>> waiting = new ArrayList<>();
    private long askAtTick;
    private boolean isProbing;
    private @Nullable RuntimeException obstacle;

    LineageSearch(ClusterRoute route) {
        this.route = route;
    }

    /** The latest reason. An {@link InvalidRequestException} means that waiting will not help. */
    @Nullable
    RuntimeException obstacle() {
        return obstacle;
    }

    void hold(Call<?> call) {
        call.setBack(obstacle == null ? "no node has answered" : String.valueOf(obstacle.getMessage()));
        waiting.add(call);
    }

    void tick() {
        if (route.loop.ticks() < askAtTick) return;
        askAtTick = route.loop.ticks() + ASK_EVERY_TICKS;
        waiting.removeIf(Call::isDone);
        route.nodes().forEach(this::ask);
        if (!isProbing) probe();
    }

    private void ask(Node node) {
        if (node.isDown() || !asking.add(node)) return;
        Unary.status(route, node, Discovery.STATUS_TIMEOUT).whenComplete((status, failure) -> {
            asking.remove(node);
            if (failure != null) return;
            if (!status.ready()) node.tryAnotherHost();
            route.members.adopt(status);
        });
    }

    /** An empty read goes the way of any call, and so meets what would stop one, such as another history or a bad token. */
    private void probe() {
        isProbing = true;
        Promise<ReadResult> answer = new Promise<>();
        answer.whenComplete((found, failure) -> {
            isProbing = false;
            if (failure != null && Causes.unwrap(failure) instanceof RuntimeException why && !isForbidden(why))
                report(why);
        });
        route.startAtOnce(ReadCall.empty(route, Consistency.ANY, Route.deadline(HeadSearch.TIMEOUT), answer));
    }

    /** A token may be for appends alone. */
    private static boolean isForbidden(RuntimeException why) {
        return why instanceof InvalidRequestException invalid
                && invalid.answer().kind() == Invalid.Kind.FORBIDDEN;
    }

    private void report(RuntimeException why) {
        obstacle = why;
        if (why instanceof InvalidRequestException invalid)
            take().forEach(call -> route.turnAway(call, invalid.answer()));
        else waiting.forEach(call -> call.setBack(String.valueOf(why.getMessage())));
    }

    /** The lineage is known. */
    void finish() {
        take().forEach(route::dispatch);
    }

    private List<Call<?>> take() {
        List<Call<?>> taken = waiting.stream().filter(call -> !call.isDone()).toList();
        waiting.clear();
        return taken;
    }
}
