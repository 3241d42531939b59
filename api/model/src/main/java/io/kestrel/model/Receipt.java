package io.kestrel.model;

/** Stands for one delivery of a message. It ends when the message is settled or goes to another worker, and may end with its leader. */
public record Receipt(String consumer, String token) {}
