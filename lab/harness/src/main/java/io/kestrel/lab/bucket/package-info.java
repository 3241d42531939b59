/** A bucket that can be made to stall, fail and return damaged bytes. */
package io.kestrel.lab.bucket;
