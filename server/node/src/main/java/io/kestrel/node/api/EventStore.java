package io.kestrel.node.api;

import io.kestrel.model.Ancestor;
import io.kestrel.model.AppendResult;
import io.kestrel.model.BalanceBookmark;
import io.kestrel.model.BalanceQuery;
import io.kestrel.model.Consistency;
import io.kestrel.model.Group;
import io.kestrel.model.KeyLookup;
import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleList;
import io.kestrel.model.RuleViolations;
import io.kestrel.node.admission.MemoryAccount;
import io.kestrel.node.sample.CallSampler;
import io.kestrel.sequencer.flat.FlatGroup;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a node offers its gateway. Any node takes any call; it finds the leader when it needs one.
 *
 * <p>Requests must have passed {@code Limits} already. Methods that return a future never block, so an event loop may
 * call them; their futures complete on the node's own threads, where callbacks must not block either. They fail only
 * with {@link UnavailableException} or {@link InvalidRequestException}.
 */
public interface EventStore {
    /** One answer for each member, by the caller's deadline. This future never fails. It also takes {@link Group#abandoning}. */
    CompletableFuture<List<AppendResult>> append(FlatGroup group, Caller caller);

    /** The same, for a group that did not arrive as plain protobuf. It is encoded on this thread. */
    default CompletableFuture<List<AppendResult>> append(Group group, Caller caller) {
        return append(FlatGroup.of(group), caller);
    }

    /**
     * Answers in one piece. A selection is cut short, and says so, once the answer holds a few megabytes; the rest is
     * read by asking again with {@code before} set just beyond the head.
     */
    CompletableFuture<ReadResult> read(Read read, Caller caller);

    /** Null if there is no index, and every read must go through {@link #read}. The node has a new one each time that it starts over. */
    default @Nullable IndexAccess index() {
        return null;
    }

    /** Fixes a head from which reads of any length can be drawn a page at a time. */
    CompletableFuture<Snapshot> snapshot(Consistency consistency, Caller caller);

    CompletableFuture<KeyLookup> lookUp(String key, Consistency consistency, Caller caller);

    /** Some of the used keys that begin with {@code family + start}, where the family is one of a few constants. */
    CompletableFuture<List<String>> keys(
            String family, String start, int limit, Consistency consistency, Caller caller);

    /** The rules whose names come after {@code afterName}, as many as fit in one answer. */
    CompletableFuture<RuleList> rules(String afterName, Consistency consistency, Caller caller);

    /**
     * Fixes a head and a rule, from which balances can be drawn a page at a time.
     *
     * @param resume has both already. The consistency must reach its head.
     */
    CompletableFuture<BalanceScan> balances(
            BalanceQuery query, @Nullable BalanceBookmark resume, Consistency consistency, Caller caller);

    /** Those of the names whose rules are in force, and pass the test. */
    CompletableFuture<Set<String>> rulesThat(
            Predicate<Rule> test, Set<String> names, Consistency consistency, Caller caller);

    /** As {@link Administration#checkRule}, but it neither counts nor names a tag that has no event of the rule's types. */
    CompletableFuture<RuleViolations> checkRuleOnCountedTags(Rule rule, String afterTag, Caller caller);

    /** Judges one append as of a fresh head, and changes nothing. */
    CompletableFuture<DryRun> dryRun(FlatGroup append, boolean receiptHolds, Caller caller);

    /** Completes once this node has reached {@code after}. The caller's deadline bounds only that wait. */
    CompletableFuture<Subscription> subscribe(Query query, Position after, Caller caller);

    Consumers consumers();

    /** Where callers charge what their requests hold. The node charges here what its peers forward. */
    MemoryAccount memory();

    /** Where callers show each append and read. It stays the same for the life of the node. */
    CallSampler sampler();

    NodeStatus status();

    /**
     * Cheap enough to ask for every ping. Pings come in a rush after a failover, and the compiler would take seconds to
     * build all of {@link #status} into the path of every request.
     */
    PingResponse ping();

    /** The term of a committed entry that lies at or after every position answered so far. Cheap enough to ask for every answer. */
    default long appliedTerm() {
        return 0;
    }

    /** The share of the cores that one token's crowd of scans may have now, so that appends do not wait for it. 1 for no limit. */
    default double scanShare() {
        return 1;
    }

    /** Whether a client that has a choice should use another node, although this one is ready. */
    default boolean defersToOthers() {
        return false;
    }

    /** Cheap enough to ask for every request. Null until the cluster is founded. */
    @Nullable
    UUID history();

    /** A node gives them cheaply, without their terms. It may learn of them later than of the history. */
    List<Ancestor> ancestors();

    /** Cheap enough to ask for every request. Null while no leader is known. One that hands over names its successor. */
    @Nullable
    Member leader();

    /** Whether this node was paused, and has yet to hear that it is still in step with its cluster. */
    boolean hasJustWoken();

    /** The voters, without the cost of the rest of {@link #status}. */
    List<Member> members();

    /** Only for the figures: an append that arrived then is about to be handed in. */
    default void leftGateway(long arrivalNanos) {}
}
