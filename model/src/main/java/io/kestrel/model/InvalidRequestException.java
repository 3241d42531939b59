package io.kestrel.model;

import io.kestrel.model.AppendResult.Invalid;

/** Bad input. It carries the {@link Invalid} answer that its sender gets. */
public final class InvalidRequestException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    private final transient Invalid answer;

    public InvalidRequestException(Invalid answer) {
        super(answer.field() + ": " + answer.message());
        this.answer = answer;
    }

    public static InvalidRequestException malformed(String field, String message) {
        return new InvalidRequestException(new Invalid(Invalid.Kind.MALFORMED, field, message));
    }

    public static InvalidRequestException tooLarge(String field, String message) {
        return new InvalidRequestException(new Invalid(Invalid.Kind.TOO_LARGE, field, message));
    }

    public Invalid answer() {
        return answer;
    }
}
