/**
 * Finds the voter that is alive but much slower than the others. It has no threads, clock or I/O. Each voter measures itself
 * ({@link VitalsMeter}) and fetches the others' {@link Vitals}, and so all come to the same {@link Diagnosis}. Start at {@link
 * SlowVoters}. It affects only who leads and where clients go, never what is committed.
 */
package io.kestrel.consensus.slow;
