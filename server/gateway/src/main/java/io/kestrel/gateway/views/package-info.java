/** What applications report of their read views. */
package io.kestrel.gateway.views;
