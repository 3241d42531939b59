/** The yardstick: the bytes of an on-sale through consensus and the log alone, with no clients, checks or index. */
package io.kestrel.lab.bench.floor;
