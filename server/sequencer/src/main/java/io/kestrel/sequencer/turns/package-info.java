/** Fair turns for the losers on a hot tag, so that their retries do not become a storm. */
package io.kestrel.sequencer.turns;
