package io.kestrel.client;

import io.kestrel.client.decision.Decision;
import io.kestrel.client.decision.Outcome;
import io.kestrel.model.AddressList;
import io.kestrel.model.Ancestor;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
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
import io.kestrel.model.Selection;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A connection to a Kestrel cluster, through any of its nodes. It is safe to share between threads, and one is enough for
 * a process.
 *
 * <p>Every call is retried, on other nodes if need be, until the client's timeout. Reads never go back: each reaches at
 * least what this client has already written or seen. A read that gets no answer throws {@link UnavailableException},
 * and a bad one {@link InvalidRequestException}.
 */
public final class KestrelClient implements AutoCloseable {
    final ClusterRoute route;
    private final @Nullable ClientRuntime ownRuntime;
    private final Duration timeout;
    private final AsyncClient async;

    private KestrelClient(ClusterRoute route, @Nullable ClientRuntime ownRuntime, Duration timeout) {
        this.route = route;
        this.ownRuntime = ownRuntime;
        this.timeout = timeout;
        this.async = new AsyncClient(route, timeout, AppendCall.Options.of(TagOrder.Mode.IN_ORDER));
    }

    /**
     * Takes {@code ID@host:port,host:port}, as {@code kestrel status} prints it, and finds the other nodes. Connects in the
     * background. One address needs no id. With several and no id, every call is Invalid, and says which list to give.
     */
    public static KestrelClient connect(String... addresses) {
        return builder(List.of(addresses)).build();
    }

    public static Builder builder(List<String> addresses) {
        return new Builder(addresses);
    }

    /** Refused means that no attempt was applied, and Unknown that the timeout passed with one still in doubt. */
    public AppendResult append(Append append) {
        return Loop.await(() -> async.append(append));
    }

    /** One answer for each member. */
    public List<AppendResult> append(Group group) {
        return Loop.await(() -> async.append(group));
    }

    /**
     * Cancels an append whose answer was Unknown. Declined means that nothing has committed with this key, and that nothing
     * ever will. Committed means that it is too late.
     */
    public AppendResult abandon(String key) {
        return Loop.await(() -> async.abandon(key));
    }

    /** Reads what the decision needs, runs its logic, and appends on the condition that nothing relevant has changed. */
    public <R> Outcome<R> decide(Decision<R> decision) {
        return Loop.await(() -> async.decide(decision));
    }

    /** Returns each selection whole, up to its own limit. For more events than fit in memory, {@link #scan} them. */
    public ReadResult read(Read read) {
        return Loop.await(() -> async.read(read));
    }

    public Scan scan(Selection selection, Consistency consistency) {
        return new Scan(route, selection, consistency, timeout);
    }

    /** Every tag under a prefix whose balance under a rule is not zero, as of a fresh head. */
    public Balances balances(BalanceQuery query) {
        return balances(query, Consistency.FRESH);
    }

    public Balances balances(BalanceQuery query, Consistency consistency) {
        return new Balances(route, query, consistency, timeout);
    }

    /** A fresh count. */
    public long count(Query query) {
        return Loop.await(() -> async.count(query));
    }

    /** A fresh sum of the amounts that the matches give the query's one tag. */
    public BigInteger sum(Query query) {
        return Loop.await(() -> async.sum(query));
    }

    /** Whether, and where, an append with this key has committed, or why the key is closed. */
    public KeyLookup lookUp(String key) {
        return Loop.await(() -> async.lookUp(key));
    }

    public KeyLookup lookUp(String key, Consistency consistency) {
        return Loop.await(() -> async.lookUp(key, consistency));
    }

    /**
     * Follows the log until it is closed, moving to another node whenever its own fails. To resume later, store the {@linkplain
     * Position#cursor cursor}. If a fork has lost that, the subscription ends with {@code OTHER_HISTORY}.
     */
    public Subscription subscribe(Query query, Position after) {
        return async.subscribe(query, after);
    }

    /** The same for the appends at or after a time, which may lie in the future. */
    public Subscription subscribeSince(Query query, Instant since) {
        return subscribeSince(query, since, Position.START);
    }

    /** Resumes such a subscription. It still needs the time, since its cursor may lie before that. */
    public Subscription subscribeSince(Query query, Instant since, Position after) {
        return async.subscribeSince(query, since, after);
    }

    /** @param term what {@link #lastSeenTerm} was once {@code after} had been delivered */
    public Subscription subscribe(Query query, Position after, long term) {
        return async.subscribe(query, after, term);
    }

    /**
     * The same from a position that was stored with its history. If the cluster has a later history by now, it carries on only if it may, and the
     * events up to {@code after} are the same there. Otherwise it ends with {@code OTHER_HISTORY}.
     *
     * @param history what {@link #history} was once {@code after} had been delivered
     */
    public Subscription subscribe(Query query, Position after, UUID history) {
        return async.subscribe(query, after, history);
    }

    /** @param term what {@link #termIn} was then. It proves that a vouch has kept even the last commits. */
    public Subscription subscribe(Query query, Position after, UUID history, long term) {
        return async.subscribe(query, after, history, term);
    }

    /** The status of the first node to answer, trying the addresses in the order given. */
    public NodeStatus status() {
        return Loop.await(async::status);
    }

    /** Durable consumers, whose work several processes share. */
    public ConsumerClient consumers() {
        return new ConsumerClient(route, timeout);
    }

    public Admin admin() {
        return new Admin(route, timeout);
    }

    /** The furthest position this client has written or seen. Another can read {@code atLeast} it. */
    public Position lastSeen() {
        return async.lastSeen();
    }

    /** Store it beside a cursor. It proves that a vouch has kept even the last commits. It is 0 if no node has said. */
    public long lastSeenTerm() {
        return async.lastSeenTerm();
    }

    /** The history that this client is pinned to, once a node has answered. It changes when the client carries on after a vouch. */
    public Optional<UUID> history() {
        return async.history();
    }

    /**
     * The histories that {@link #history} has come from, once one of its nodes has listed them. Ask for them after the history.
     * If that is among them, the client has moved on in between.
     */
    public List<Ancestor> ancestors() {
        return route.pin.lineage().ancestors;
    }

    /** An equal position that any client takes for one of that history, and not for a cursor. */
    public Position positionIn(UUID history, Position position) {
        return async.positionIn(history, position);
    }

    /**
     * Where a cursor, or a position of an earlier history, lies in this client's. Use it to compare one with the positions of events.
     * It makes no call, and is empty until a node has answered.
     *
     * @throws io.kestrel.model.InvalidRequestException if a fork has lost it
     */
    public Optional<Position> positionOf(Position given) {
        return async.positionOf(given);
    }

    /** @param term what {@link #lastSeenTerm} was when it was stored */
    public Optional<Position> positionOf(Position given, long term) {
        return async.positionOf(given, term);
    }

    /**
     * The term of an entry that was committed at or after all that this client has seen. Store it beside a checkpoint, for
     * {@link Ancestor#allowsReader(Position, long)}. It is 0 if no node has said, or if that is not the present {@link #history}.
     */
    public long termIn(UUID history) {
        return route.pin.termIn(history);
    }

    public ClientStats stats() {
        return async.stats();
    }

    public AsyncClient async() {
        return async;
    }

    /** The same client, and the same connections, with another timeout for each call. */
    public KestrelClient withTimeout(Duration newTimeout) {
        return new KestrelClient(route, ownRuntime, newTimeout);
    }

    /** Calls under way end as if their time had run out. */
    @Override
    public void close() {
        route.close();
        if (ownRuntime != null) ownRuntime.close();
    }

    public static final class Builder {
        /** Several times what a usual call takes while it waits out an outage. */
        private static final int HEAP_BYTES_A_CALL = 8 << 10;

        private final AddressList addresses;
        private Duration timeout = Duration.ofSeconds(10);
        private Credentials credentials = Credentials.none();
        private @Nullable Supplier<String> token;
        private String zone = "";
        private int mostCalls =
                (int) Math.max(100_000, Math.min(1_000_000, Runtime.getRuntime().maxMemory() / HEAP_BYTES_A_CALL));
        private boolean shedsExcess = true;
        private @Nullable ClientRuntime runtime;
        private @Nullable UUID history;

        private Builder(List<String> addresses) {
            this.addresses = AddressList.parse(addresses);
        }

        /** How long a call may take, retries included. The default is 10 seconds. */
        public Builder timeout(Duration eachCall) {
            timeout = eachCall;
            return this;
        }

        /**
         * Shares threads with other clients. Without it, the client starts one of its own.
         *
         * <p>That saves a thread for each client. Off because one subscriber to a busy log can then hold up the other
         * clients, and somebody must close the runtime. Turn it on in a process with many clients. The gain was not
         * measured, and no journal entry covers it.
         */
        public Builder runtime(ClientRuntime shared) {
            runtime = shared;
            return this;
        }

        /**
         * The history to begin in. Without it, the first one heard is pinned.
         *
         * <p>This makes a restore or an accepted loss show also if it happened while the application was down; that
         * gain has no figure. Off because a new application knows no id yet. Give it to stop after any loss. No
         * journal entry covers the option; journal/histories.md says why a history changes.
         */
        public Builder history(UUID id) {
            history = id;
            return this;
        }

        /**
         * Connects by TLS, and trusts only the certificate authority in this PEM file.
         *
         * <p>This is for nodes that have --tls, and gains encryption and proof of who answers; that gain has no figure.
         * Off because nodes have no TLS by default. With tokens it took 13% more processor time: see "The cost of TLS"
         * in journal/earlier-runs.md. The design is in journal/security.md.
         */
        public Builder tls(Path authority) {
            return credentials(Credentials.tls(authority));
        }

        /**
         * A token needs TLS: without it, {@link #build} throws IllegalArgumentException.
         *
         * <p>This is for nodes that have --tokens, which serve nobody without one. Off because nodes have none by
         * default. Its cost was measured only together with that of TLS. See journal/security.md.
         */
        public Builder token(String secret) {
            return token(() -> secret);
        }

        /** For tokens that change: once the old one is revoked, the client carries on with what this gives. It must not block. */
        public Builder token(Supplier<String> current) {
            token = current;
            return this;
        }

        /**
         * Off by default. The same switch as {@link #tls}, for other sources of trust.
         */
        public Builder credentials(Credentials transport) {
            credentials = transport;
            return this;
        }

        /**
         * The zone in which this application runs, as the nodes' --zone names it. The client prefers voters and read
         * replicas there, and uses others while none of those serves.
         *
         * <p>That saves each call one round trip between zones. Off because a client cannot tell where it runs. Give it if
         * the application's servers are spread over the zones about as the voters are. See journal/zones.md.
         */
        public Builder zone(String name) {
            if (!Member.isName(name))
                throw new IllegalArgumentException("a zone's name is " + Member.NAME_RULE + ", not '" + name + "'");
            zone = name;
            return this;
        }

        /** How many calls may be under way before further ones are refused. The default is one for each 8 KiB of heap, from 100,000 to a million. */
        public Builder mostCalls(int most) {
            mostCalls = most;
            return this;
        }

        /** By default, new calls are refused at once under a lasting overload. Without that they wait as long as they can. */
        public Builder shedExcess(boolean sheds) {
            shedsExcess = sheds;
            return this;
        }

        public KestrelClient build() {
            Credentials all = token == null ? credentials : Credentials.withToken(credentials, token);
            ClientRuntime threads = runtime != null ? runtime : ClientRuntime.start(1);
            ClusterRoute route =
                    new ClusterRoute(threads.nextLoop(), addresses, zone, all, history, mostCalls, shedsExcess);
            route.start();
            return new KestrelClient(route, runtime == null ? threads : null, timeout);
        }
    }
}
