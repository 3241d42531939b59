/** Admission control: the account that bounds what requests hold, and the rule for shedding those that wait too long. */
package io.kestrel.node.admission;
