/**
 * A spare: a read replica that offers itself to the voters, and takes a voter's folder when one invites it. The leader's side is
 * {@code consensus.core.SwapPolicy}.
 */
package io.kestrel.node.spare;
