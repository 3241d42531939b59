package io.kestrel.index.api;

import io.kestrel.model.BalanceQuery;
import io.kestrel.model.Newest;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import io.kestrel.model.TagBalance;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The index as of one position. A view is cheap, holds no resources, may be shared between threads, and gives the same
 * answers for as long as its index is open.
 *
 * <p>Ranges are {@code (after, through]}, and {@code through} is clipped to {@link #head()}. Any question may throw
 * {@link DamagedIndexException} or {@link IndexClosedException}, and under a {@code TimeLimit} also {@link
 * OutOfTimeException}.
 */
public interface IndexView {
    long head();

    /** The same head, with its place in the hash chain and the rules that are in force there. */
    IndexHead end();

    /** How many events in the range match. An event that matches several items counts once. */
    long count(Query query, long after, long through);

    /** The positions of the first {@code limit} matches in the range; of the last, newest first, if backwards. */
    long[] find(Query query, long after, long through, boolean backwards, int limit);

    /**
     * The last match in the range, or null. Its type is empty where the index cannot name it: if the query matches everything, or
     * lists no types and the event's came too late to get a code.
     */
    @Nullable
    Newest newest(Query query, long after, long through);

    /** The events after {@code after} with this tag and a type in {@code taken}, less those with one in {@code returned}. It walks none of them. */
    long balance(String tag, List<String> taken, List<String> returned, long after);

    /** The amounts that the range's events of these types, or of any if none is listed, give the tag. It costs what a count does. */
    AmountSum sum(String tag, List<String> types, long after, long through);

    /** Fills {@code into} with the whole history of the tag with this name in UTF-8, as of exactly {@link #head()}. */
    TagSummary.Outcome summarize(byte[] tag, int offset, int length, TagSummary into);

    /** Like {@link #summarize}, but without positions. Memory has room for five times as many of these. */
    TagSummary.Outcome countByType(byte[] tag, int offset, int length, TagSummary into);

    /**
     * Like {@link #summarize}, but only with the types that have an event after a position, and without counts. It never needs
     * the disk if that position is at or beyond {@link #memoryStart()}.
     */
    TagSummary.Outcome summarizeAfter(long after, byte[] tag, int offset, int length, TagSummary into);

    /**
     * Like {@link #summarizeAfter}, but it may go by a later position instead, as long as that is before the tag's last event. So a
     * type that has no row has no event as new as any row's last. It costs far less for a tag that has been used lately.
     */
    TagSummary.Outcome summarizeLatest(long after, byte[] tag, int offset, int length, TagSummary into);

    /** The first {@code limit} tags with this prefix that come after {@code after}. Some may have no event through the head. */
    List<String> tags(String prefix, String after, int limit);

    /**
     * Shows the balances that are not zero among the next few tags, in the order of their bytes. It reads the files in that order too.
     *
     * @param query as {@link BalanceQuery#under} gives it
     * @param through the head that they are as of, which may be an earlier one than this view's
     * @param mostTags how many it may hold at once
     * @param goesOn is asked after each tag
     * @return the last tag that it has looked at, or null if none is left. It may have no event of the rule's types.
     */
    @Nullable
    String balances(
            Rule rule,
            BalanceQuery query,
            long through,
            String afterTag,
            int mostTags,
            Consumer<TagBalance> found,
            BooleanSupplier goesOn);

    /**
     * Where the append with this idempotency key landed, if that is at or before {@link #head()}, or why the key is closed.
     * It may know of a key that was closed a moment after this view was taken.
     */
    default @Nullable KeyState lookUp(String key) {
        byte[] utf8 = key.getBytes(StandardCharsets.UTF_8);
        return lookUp(utf8, 0, utf8.length);
    }

    /** Like {@link #lookUp(String)}. For a new key it almost never allocates, or reads a file. */
    @Nullable
    KeyState lookUp(byte[] utf8, int offset, int length);

    /**
     * Some of the keys that begin with {@code family + start}. They may be newer than this view.
     *
     * @param family one of a few constants, since each costs memory
     */
    List<String> keys(String family, String start, int limit);

    /**
     * The first rows of the table whose keys lie in {@code [from, before)}, compared as unsigned bytes. It stops at the limit, or
     * after about a megabyte, so only an empty list shows the end. A row may be newer than this view.
     */
    List<Row> rows(byte[] from, byte[] before, int limit);

    /** A hint for speed: the look-ups of the names that {@code names} gives then wait far less for memory. It never fails. */
    default void expect(Consumer<ComingQuestions> names) {}

    /** The same index as of an earlier end, which its log must have had. */
    IndexView asOf(IndexHead earlier);

    /** The same view, for a thread that must not block: where it would read a file, it throws {@link OutOfTimeException}. */
    IndexView withoutFileReads();

    /** Questions with {@code after} at or beyond this read no file. It moves on with time, so it is a hint for speed. */
    long memoryStart();
}
