/** Chooses tags for picks. Start with {@link io.kestrel.sequencer.pick.Chooser}. */
package io.kestrel.sequencer.pick;
