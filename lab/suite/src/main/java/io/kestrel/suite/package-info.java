/** Runs the tests of all modules side by side, once Maven has compiled them. */
package io.kestrel.suite;
