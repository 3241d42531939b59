/** A first look at Kestrel: an on-sale that loses its leader. */
package io.kestrel.lab.cli.demo;
