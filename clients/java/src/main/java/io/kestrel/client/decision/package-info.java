/**
 * Read, decide, append and retry. Applications use {@link io.kestrel.client.decision.Decision} and its vocabulary;
 * {@link io.kestrel.client.decision.Decider} runs them.
 */
package io.kestrel.client.decision;
