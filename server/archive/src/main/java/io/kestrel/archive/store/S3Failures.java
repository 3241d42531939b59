package io.kestrel.archive.store;

import java.io.IOException;
import java.net.ConnectException;
import java.net.UnknownHostException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import java.util.Set;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.retries.api.AcquireInitialTokenRequest;
import software.amazon.awssdk.retries.api.RefreshRetryTokenRequest;
import software.amazon.awssdk.retries.api.RetryStrategy;
import software.amazon.awssdk.retries.api.TokenAcquisitionFailedException;

/**
 * Turns the SDK's failures into those of an {@link ObjectStore}. The SDK decides which are worth another try. A server may
 * repeat the request's headers in its message, and so may the SDK, so only codes are passed on.
 */
final class S3Failures {
    /** The SDK leaves these to its caller. We can always send the same bytes again. */
    private static final Set<String> SPOILT_UPLOADS =
            Set.of("BadDigest", "IncompleteBody", "XAmzContentSHA256Mismatch", "OperationAborted");

    private S3Failures() {}

    static IOException translate(String key, Throwable failure) {
        if (failure instanceof AccessDeniedException ours) return ours;
        if (failure instanceof AwsSettings.NoCredentials none) return ofCredentials(none);
        if (failure instanceof AwsServiceException answer)
            return codeOf(answer).equals("NoSuchKey")
                    ? new NoSuchFileException(key)
                    : ofAnswer("the bucket", answer, adviceOn(answer));
        String failed = "the call to the bucket failed";
        return switch (ioCauseOf(failure)) {
            case null ->
                new IOException(failed + ", or its answer was damaged: "
                        + failure.getClass().getSimpleName());
            case IOException cause when mayBeMistyped(cause) -> new IOException(failed + ": " + cause);
            case IOException cause -> new StoreUnavailableException(failed + ": " + cause);
        };
    }

    private static IOException ofCredentials(AwsSettings.NoCredentials none) {
        String said = "no credentials came from " + none.getMessage();
        if (none.reason instanceof AwsServiceException answer)
            return ofAnswer(said + ": the token service", answer, "check the role, and whom it trusts");
        return switch (ioCauseOf(none.reason)) {
            case null -> new IOException(said);
            case FileSystemException ofAFile -> new AccessDeniedException(null, null, said + ": " + ofAFile);
            case IOException cause ->
                new IOException(said + ": " + cause.getClass().getSimpleName());
        };
    }

    private static IOException ofAnswer(String who, AwsServiceException answer, String advice) {
        String code = codeOf(answer);
        String said = (who + " answered " + answer.statusCode() + " " + code).strip();
        // The SDK has tried again with the server's time, so waiting would not help.
        if (answer.isClockSkewException())
            return new AccessDeniedException(null, null, said + "; check this machine's clock, and the credentials");
        if (isRetryable(answer)) return new StoreUnavailableException(said);
        // Without a code it is a proxy's page, or was damaged on its way.
        if (code.isEmpty() && !isDenial(answer)) return new IOException(said);
        return new AccessDeniedException(null, null, said + "; " + advice);
    }

    /** The SDK has no such test, so a new strategy is asked whether it would make a second attempt. */
    private static boolean isRetryable(AwsServiceException answer) {
        RetryStrategy strategy = AwsRetryStrategy.standardRetryStrategy().toBuilder()
                .maxAttempts(2)
                .retryOnException(_ -> SPOILT_UPLOADS.contains(codeOf(answer)))
                .build();
        var first = strategy.acquireInitialToken(AcquireInitialTokenRequest.create("s3"));
        try {
            strategy.refreshRetryToken(RefreshRetryTokenRequest.builder()
                    .token(first.token())
                    .failure(answer)
                    .build());
            return true;
        } catch (TokenAcquisitionFailedException _) {
            return false;
        }
    }

    private static String adviceOn(AwsServiceException answer) {
        if (codeOf(answer).equals("EntityTooLarge"))
            return "it must take a segment or an index file in one PUT, so raise its limit on an object's size";
        return isDenial(answer)
                ? "check the credentials and their rights"
                : "check its name, its region and the credentials";
    }

    private static boolean isDenial(AwsServiceException answer) {
        return answer.statusCode() == 401 || answer.statusCode() == 403;
    }

    private static boolean mayBeMistyped(IOException cause) {
        return cause instanceof UnknownHostException
                || cause instanceof ConnectException
                || cause instanceof SSLException;
    }

    /** Empty unless it looks like one. */
    private static String codeOf(AwsServiceException answer) {
        String given = answer.awsErrorDetails() == null
                ? ""
                : Objects.toString(answer.awsErrorDetails().errorCode(), "");
        return given.matches("(?=.*[a-z])[A-Z]([A-Za-z]|256){1,40}") ? given : "";
    }

    private static @Nullable IOException ioCauseOf(Throwable failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof IOException found) return found;
        }
        return null;
    }
}
