/**
 * The fleet scenario. Every machine runs the same {@link Host} script, worked out from the same {@link FleetPlan}. The
 * machines only wait for each other between its steps and send their findings to the first, which reports.
 */
package io.kestrel.lab.bench.fleet;
