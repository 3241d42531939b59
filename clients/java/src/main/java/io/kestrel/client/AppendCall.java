package io.kestrel.client;

import io.kestrel.client.flow.Receiver;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.BrokenClause;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Conflict;
import io.kestrel.model.AppendResult.Declined;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.AppendResult.Refused;
import io.kestrel.model.AppendResult.Unknown;
import io.kestrel.model.Group;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Limit;
import io.kestrel.model.Limits;
import io.kestrel.model.Pick;
import io.kestrel.protocol.CallOrder;
import io.kestrel.protocol.direct.Answer;
import io.kestrel.protocol.direct.RequestsMessage;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An append or a group, which is sent again unchanged until every member has a final answer. */
final class AppendCall extends Call<List<AppendResult>> {

    private static final Set<Invalid.Kind> ABOUT_THIS_ATTEMPT_ONLY = Set.of(
            Invalid.Kind.OTHER_HISTORY, Invalid.Kind.BEYOND_HEAD, Invalid.Kind.UNAUTHENTICATED, Invalid.Kind.FORBIDDEN);

    private static final String IN_DOUBT = "an earlier attempt was not answered, and now: ";

    /** The future of an append that is not a group. */
    static final class OnlyAnswer extends CompletableFuture<AppendResult> implements Receiver<List<AppendResult>> {
        @Override
        public void onAnswer(List<AppendResult> answers) {
            complete(answers.get(0));
        }
    }

    record Options(TagOrder.Mode mode, @Nullable UUID onlyIn) {
        static Options of(TagOrder.Mode mode) {
            return new Options(mode, null);
        }
    }

    TagOrder.Mode mode = TagOrder.Mode.ANY_ORDER;

    /** Until it ends, if it keeps an order. */
    TagOrder.@Nullable Place place;

    /** The history in which its first key is known to be used. Its positions do not bear on its answer there. */
    @Nullable
    UUID keyIsUsedIn;

    private final Group given;

    /** With positions of the client's history. */
    private Group request;

    private final boolean abandons;
    private final @Nullable AppendResult[] settled;

    /** Attempts that were sent and not refused. While there is one, no refusal of another proves anything. */
    private int mayHaveApplied;

    /** One of those will never be answered, or was answered Unknown. */
    private boolean staysInDoubt;

    /** The answer to one copy while others were out. It is this call's once none of them can commit either. */
    private @Nullable Invalid objection;

    /** @param abandons unless it is set, an append with no events is Invalid */
    AppendCall(
            Route route, Group request, boolean abandons, long deadlineNanos, Receiver<List<AppendResult>> receiver) {
        super(route, Kind.APPEND, deadlineNanos, receiver);
        this.given = request;
        this.request = request;
        this.abandons = abandons;
        this.settled = new AppendResult[request.members().size()];
    }

    AppendCall with(Options options) {
        mode = options.mode();
        onlyIn = options.onlyIn();
        return this;
    }

    @Override
    protected void onEnd() {
        leavePlace();
    }

    private void leavePlace() {
        if (place == null) return;
        // A node may answer from its own index that a key is closed.
        place.leave(settled[0] instanceof Committed
                || settled[0] instanceof Conflict
                || (settled[0] instanceof Declined declined && !declined.duplicate()));
        place = null;
    }

    @Override
    void validate() {
        if (abandons) Limits.validateKey(request.members().get(0).key());
        else if (isLone(request)) Limits.validate(request.members().get(0));
        else Limits.validate(request);
    }

    @Override
    void reject(InvalidRequestException invalid) {
        if (settled.length == 0) receiver.onFailure(invalid);
        else receiver.onAnswer(request.answerAll(invalid.answer()));
    }

    @Override
    protected void answerInDoubt(Unknown why) {
        receiver.onAnswer(given.answerAll(why));
    }

    private static boolean isLone(Group request) {
        return request.members().size() == 1 && request.shared().clauses().isEmpty();
    }

    @Override
    void writeTo(RequestsMessage message, long id, int timeoutMillis, int attempt) {
        mayHaveApplied++;
        Append first = request.members().get(0);
        CallOrder order = place == null ? null : place.order;
        if (!isLone(request)) message.addGroup(id, timeoutMillis, request, order);
        else if (abandons) message.addAbandon(id, timeoutMillis, first.key());
        else message.addAppend(id, timeoutMillis, attempt == 1 ? first : first.withNeverSent(false), order);
    }

    @Override
    protected void addTagsTo(List<String> tags) {
        for (Append member : request.members()) member.events().forEach(event -> tags.addAll(event.tags()));
    }

    @Override
    protected void addLimitTagsTo(List<String> tags) {
        if (mode == TagOrder.Mode.IN_ORDER) return;
        List<Limit> limits = request.members().get(0).limits();
        for (int i = 0; i < limits.size(); i++) addTag(limits.get(i), tags);
        // A crowd on a pool is held back like one on a limit. If a tag has the same name, they only share a line.
        Pick pick = request.members().get(0).extras().pick();
        if (pick != null && !pick.pools().isEmpty()) tags.add(pick.pools().get(0));
    }

    @Override
    void convertPositions(Lineage lineage) {
        boolean cannotCommit = keyIsUsedIn != null && keyIsUsedIn.equals(lineage.history);
        request = cannotCommit ? GivenPositions.without(given) : GivenPositions.in(lineage, given);
    }

    String firstKey() {
        return given.members().get(0).key();
    }

    @Override
    List<AppendResult> handOut(Lineage lineage, List<AppendResult> results) {
        return Handouts.answers(lineage, results);
    }

    @Override
    void countAsSent() {
        mayHaveApplied++;
    }

    @Override
    void onAttemptLost() {
        staysInDoubt = true;
        if (isSentNoMore()) giveUp(null);
    }

    /** It has left its place, so another copy could commit out of order. */
    boolean isSentNoMore() {
        return objection != null;
    }

    @Override
    @Nullable
    List<AppendResult> interpret(Answer reply, int attempt) {
        List<AppendResult> results = decode(reply);
        if (isAboutThisAttemptOnly(results.get(0)) && hasOrderedCopiesOut())
            awaitTheOtherCopies((Invalid) results.get(0));
        if (isSentNoMore()) {
            // It has left its place, so even a commit can only be called Unknown: it may be out of order.
            boolean notApplied =
                    results.stream().allMatch(each -> each instanceof Refused || isAboutThisAttemptOnly(each));
            return notApplied && --mayHaveApplied > 0 ? null : answers();
        }
        boolean open = false;
        boolean unknown = false;
        for (int i = 0; i < settled.length; i++) {
            AppendResult result = results.get(i);
            if (result instanceof Refused refused) {
                setback = refused;
            } else if (result instanceof Unknown doubt) {
                unknown = true;
                setBack(doubt.reason());
            } else if (settled[i] == null && !isOutdated(result, attempt)) {
                settled[i] = unlessInDoubt(result);
            }
            open |= settled[i] == null;
        }
        if (unknown) staysInDoubt = true;
        else mayHaveApplied--;
        if (open) return null;
        return results.size() == 1 && results.get(0).equals(settled[0]) ? results : answers();
    }

    private static boolean isAboutThisAttemptOnly(AppendResult result) {
        return result instanceof Invalid invalid && ABOUT_THIS_ATTEMPT_ONLY.contains(invalid.kind());
    }

    /** With no fault, since it is sent again as soon as a predecessor proves Invalid. */
    private boolean hasOrderedCopiesOut() {
        return mayHaveApplied > 1 && !staysInDoubt && place != null && place.order != null;
    }

    private void awaitTheOtherCopies(Invalid answer) {
        objection = answer;
        setBack(IN_DOUBT + answer.message());
        // From here on, no attempt that is still out is the latest, so none asks for another.
        attempts++;
        leavePlace();
    }

    /** A Declined of an append marked as never sent is not recorded, so it does not stop a later attempt from committing. */
    private boolean isOutdated(AppendResult result, int attempt) {
        return result instanceof Declined
                && attempt == 1
                && attempts > 1
                && request.members().get(0).neverSent();
    }

    /** Most kinds of Invalid hold for every copy of a request. These say nothing about an earlier one. */
    private AppendResult unlessInDoubt(AppendResult result) {
        if (mayHaveApplied > 1 && result instanceof Invalid invalid && isAboutThisAttemptOnly(invalid)) {
            return new Unknown(IN_DOUBT + invalid.message());
        }
        return result;
    }

    private List<AppendResult> decode(Answer reply) {
        if (reply instanceof Answer.ToAppend each && each.results().size() == settled.length) return each.results();
        AppendResult forAll = reply instanceof Answer.ToAnyCall any
                ? any.result()
                : new Unknown("the node sent an answer that does not fit the request");
        return Collections.nCopies(settled.length, forAll);
    }

    @Override
    long reach(List<AppendResult> results) {
        long reach = 0;
        for (int i = 0; i < results.size(); i++) {
            AppendResult result = results.get(i);
            if (result instanceof Declined declined)
                reach = Math.max(reach, declined.position().value());
            if (result instanceof Committed committed)
                reach = Math.max(reach, committed.last().value());
            if (result instanceof Conflict conflict) {
                if (conflict.cause() instanceof BrokenClause broken)
                    reach = Math.max(reach, broken.position().value());
                if (conflict.missed() != null)
                    reach = Math.max(reach, conflict.missed().head().value());
            }
        }
        return reach;
    }

    boolean hasCommitted() {
        return settled[0] instanceof Committed;
    }

    boolean lostToARival() {
        return settled[0] instanceof Conflict;
    }

    @Override
    void answerAnyway() {
        receiver.onAnswer(answers());
    }

    private List<AppendResult> answers() {
        return IntStream.range(0, settled.length).mapToObj(this::answerFor).toList();
    }

    private AppendResult answerFor(int member) {
        AppendResult result = settled[member];
        if (result != null) return result;
        if (objection != null && mayHaveApplied == 0) return objection;
        return mayHaveApplied > 0 ? new Unknown(setback.reason()) : setback;
    }
}
