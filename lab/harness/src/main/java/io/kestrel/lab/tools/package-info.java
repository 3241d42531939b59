/** Runs other programs, and builds the clients in other languages. */
package io.kestrel.lab.tools;
