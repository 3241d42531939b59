/** Records the JVM's ahead-of-time cache from a short run of a throwaway cluster. See journal/warm-up.md. */
package io.kestrel.cli.train;
