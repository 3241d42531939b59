/** What the benchmarks and the fault runs need to call the HTTP routes. */
package io.kestrel.lab.http;
