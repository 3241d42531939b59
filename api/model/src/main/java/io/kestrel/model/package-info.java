/** Events, queries, conditions and answers. */
package io.kestrel.model;
