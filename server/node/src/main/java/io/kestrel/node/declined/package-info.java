/**
 * Follow-ups that rules decline: foreseeing them before a rule is set, and finding, listing, retrying and dismissing them afterwards.
 * Their share of the serial step is {@code followup.DeclinedStep}.
 */
package io.kestrel.node.declined;
