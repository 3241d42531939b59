/** Events as records: see {@link io.kestrel.client.records.EventTypes}. */
package io.kestrel.client.records;
