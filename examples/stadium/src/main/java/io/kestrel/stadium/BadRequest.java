package io.kestrel.stadium;

/** Its message is shown to the buyer. */
final class BadRequest extends RuntimeException {
    BadRequest(String message) {
        super(message);
    }
}
