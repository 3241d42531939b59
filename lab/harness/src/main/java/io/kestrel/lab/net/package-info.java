/** A network between local processes that can be cut, slowed and reset without root. */
package io.kestrel.lab.net;
