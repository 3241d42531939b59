package io.kestrel.model;

/** The position and type of the newest event that matches a query. The index knows both, so the event is not fetched. */
public record Newest(Position position, String type) {
    public static Newest of(StoredEvent stored) {
        return new Newest(stored.position(), stored.event().type());
    }
}
