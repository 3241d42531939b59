/** An append as the bytes that it arrived in. It goes from the socket to the log in this form. */
package io.kestrel.sequencer.flat;
