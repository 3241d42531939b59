package io.kestrel.model;

import static io.kestrel.model.InvalidRequestException.malformed;
import static io.kestrel.model.InvalidRequestException.tooLarge;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** What a call about consumers may hold. Each check throws an {@link InvalidRequestException}, as those of {@link Limits} do. */
public final class ConsumerLimits {
    /** In a cluster. */
    public static final int CONSUMERS = 100;
    /** Messages in one answer, or receipts in one request. */
    public static final int MESSAGES = 10_000;

    public static final int ATTEMPTS = 1_000_000;
    public static final Duration SHORTEST_ACK_WITHIN = Duration.ofMillis(10);
    /** For {@code ackWithin}, and for the delay of a retry. */
    public static final Duration LONGEST_TIMER = Duration.ofDays(1);

    public static final Duration LONGEST_WAIT = Duration.ofMinutes(1);
    /** A parked message keeps so much of its last error. */
    public static final int ERROR_CHARACTERS = 500;

    /** Every node evaluates each consumer's query for its status. */
    private static final int QUERY_CHARACTERS = 16 << 10;

    private static final int RECEIPT_BYTES = 128;
    private static final int WORKER_BYTES = 128;

    private ConsumerLimits() {}

    public static void validateName(String name) {
        Limits.validateRuleName(name);
    }

    public static void validate(ConsumerDefinition consumer) {
        validateName(consumer.name());
        Limits.validate(consumer.query());
        long characters = consumer.query().items().stream()
                .flatMap(item -> Stream.concat(item.types().stream(), item.tags().stream()))
                .mapToLong(String::length)
                .sum();
        if (characters > QUERY_CHARACTERS)
            throw tooLarge("query", "a consumer's types and tags may have " + QUERY_CHARACTERS + " characters in all");
        if (Limits.utf8Bytes("orderBy", consumer.orderBy()) > Limits.NAME_BYTES)
            throw tooLarge("orderBy", "is longer than any tag; give the start of one, such as fan:");
        if (consumer.strict() && consumer.orderBy().isEmpty())
            throw malformed("strict", "has no effect without an order; give orderBy too");
        inRange("maxAttempts", consumer.maxAttempts(), 1, ATTEMPTS);
        inRange(
                "ackWithinMillis",
                consumer.ackWithin().toMillis(),
                SHORTEST_ACK_WITHIN.toMillis(),
                LONGEST_TIMER.toMillis());
    }

    public static void validate(Receipt receipt) {
        try {
            validateName(receipt.consumer());
        } catch (InvalidRequestException e) {
            throw malformed("ack.consumer", e.answer().message());
        }
        validateToken("ack.receipt", receipt.token());
    }

    public static void validateReceive(int max, Duration wait) {
        inRange("max", max, 1, MESSAGES);
        inRange("waitMillis", wait.toMillis(), 0, LONGEST_WAIT.toMillis());
    }

    public static void validate(List<String> receipts) {
        if (receipts.size() > MESSAGES) throw tooLarge("receipts", "a request may hold " + MESSAGES + "; split it");
        for (String receipt : receipts) validateToken("receipts", receipt);
    }

    public static void validateWorker(String worker) {
        if (Limits.utf8Bytes("worker", worker) > WORKER_BYTES)
            throw tooLarge("worker", "may have " + WORKER_BYTES + " bytes; a UUID will do");
    }

    public static void validate(Nack nack) {
        inRange("delayMillis", nack.delay().toMillis(), 0, LONGEST_TIMER.toMillis());
    }

    private static void validateToken(String field, String token) {
        if (token.isEmpty() || Limits.utf8Bytes(field, token) > RECEIPT_BYTES)
            throw malformed(field, "is no receipt; send the one that came with the message");
    }

    private static void inRange(String field, long value, long least, long most) {
        if (value < least || value > most) throw malformed(field, "must be from " + least + " to " + most);
    }
}
