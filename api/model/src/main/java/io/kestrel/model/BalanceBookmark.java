package io.kestrel.model;

/**
 * How far a stream of balances has come. Any node can carry on from it, whatever has been committed since.
 *
 * @param rule as it was at the head
 * @param afterTag the last that was delivered, or empty
 */
public record BalanceBookmark(Position head, Rule rule, String afterTag) {}
