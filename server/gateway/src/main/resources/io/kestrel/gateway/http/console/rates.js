// Turns the counters in two surveys of the cluster into rates and percentiles.

export function ratesBetween(before, now) {
  const rates = { appends: {}, reads: 0, readsAt: new Map(), declinedBy: new Map() };
  const seconds = (now.millis - before.millis) / 1000;
  let waits = [];
  for (const { node, details: { traffic, rules } } of now.nodes) {
    const { traffic: earlier, rules: earlierRules } = before.nodes.find(other => other.node === node)?.details ?? {};
    if (!earlier) continue;
    // A node that has restarted counts from zero again.
    const growth = pick => Math.max(0, pick(traffic) - pick(earlier));
    for (const answer in traffic.appends) {
      rates.appends[answer] = (rates.appends[answer] ?? 0) + growth(t => t.appends[answer]) / seconds;
    }
    rates.readsAt.set(node, growth(t => t.reads.answered) / seconds);
    rates.reads += rates.readsAt.get(node);
    for (const { name, declined } of rules?.active ?? []) {
      const declinedBefore = earlierRules?.active?.find(rule => rule.name === name)?.declined ?? declined;
      rates.declinedBy.set(name, (rates.declinedBy.get(name) ?? 0) + Math.max(0, declined - declinedBefore) / seconds);
    }
    waits = traffic.appendWaits.counts.map((_, i) => (waits[i] ?? 0) + growth(t => t.appendWaits.counts[i]));
  }
  const bounds = now.nodes[0].details.traffic.appendWaits.boundsMicros;
  return { ...rates, median: percentileMillis(0.5, waits, bounds), p99: percentileMillis(0.99, waits, bounds) };
}

/** Interpolates within a bucket, as Prometheus does. Null if nothing was timed. */
function percentileMillis(fraction, counts, boundsMicros) {
  let rank = fraction * counts.reduce((sum, count) => sum + count, 0);
  for (const [i, count] of counts.entries()) {
    if (count > 0 && rank <= count) {
      const low = boundsMicros[i - 1] ?? 0;
      return (low + ((boundsMicros[i] ?? low) - low) * rank / count) / 1000;
    }
    rank -= count;
  }
  return null;
}
