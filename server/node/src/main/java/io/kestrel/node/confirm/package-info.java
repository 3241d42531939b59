/**
 * Has a second voter's index confirm the leader's findings, so that no verdict rests on one. Start at {@code CrossCheck}. The
 * other voters answer in {@code commit.ConfirmationService}.
 */
package io.kestrel.node.confirm;
