/** {@code bench consumers}: workers in processes of their own, and the audit of what they handled. */
package io.kestrel.lab.bench.consumers;
