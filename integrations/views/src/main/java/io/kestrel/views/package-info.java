/** Read views in an SQL database, updated exactly once: see {@link io.kestrel.views.View}. */
package io.kestrel.views;
