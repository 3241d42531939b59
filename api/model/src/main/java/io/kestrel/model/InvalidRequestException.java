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

    /** The same fault as seen from the enclosing field, so that {@code type} becomes {@code event.type}. */
    public InvalidRequestException within(String parent) {
        String field = answer.field().isEmpty() ? parent : parent + "." + answer.field();
        return new InvalidRequestException(new Invalid(answer.kind(), field, answer.message()));
    }

    public InvalidRequestException within(String list, int index) {
        return within(list + "[" + index + "]");
    }

    public Invalid answer() {
        return answer;
    }
}
