/** The clients of a torture run. They judge nothing: they make varied calls and record every answer. */
package io.kestrel.lab.torture.load;
