// Trace context, with OpenTelemetry's SDK, against the cluster at the given address. ConsumerGuideTest runs it.
import { Kestrel, resumeTrace, type Message } from "@kestrel/client";
import { context, propagation, trace } from "@opentelemetry/api";
import { NodeTracerProvider } from "@opentelemetry/sdk-trace-node";
import assert from "node:assert/strict";

new NodeTracerProvider().register();
const tracer = trace.getTracer("shop");
const currentTrace = () => trace.getActiveSpan()?.spanContext().traceId;
const kestrel = new Kestrel(process.argv[2] ?? "", { timeout: 120_000 });
const tags = ["traced:ts"];

const withBaggage = propagation.setBaggage(context.active(), propagation.createBaggage({ secret: { value: "x" } }));
const paying = await tracer.startActiveSpan("pay", {}, withBaggage, async () => {
  await kestrel.append({ type: "Paid", tags }, { key: "traced" });
  return currentTrace();
});
assert.ok(paying);
await tracer.startActiveSpan("retry", async () => {
  assert.equal((await kestrel.append({ type: "Paid", tags }, { key: "traced" })).kind, "committed");
  await kestrel.append({ type: "Odd", tags, metadata: { traceparent: "nonsense" } });
});
await tracer.startActiveSpan("no room for the context", async () => {
  const entries = Object.fromEntries(Array.from({ length: 64 }, (_, n) => [`m${n}`, ""]));
  for (const metadata of [entries, { mm: "é".repeat(2 ** 15 - 1) }])
    assert.equal((await kestrel.append({ type: "Full", metadata })).kind, "committed");
  const large = { type: "Full", tags: ["t"], data: new Uint8Array(2 ** 20 - 14), amounts: { t: 1 } };
  const events = [large, large, large, large];
  assert.equal((await kestrel.append(events, { followUp: { afterMillis: 86_400_000, events } })).kind, "committed");
  const less = [large, large, large, { ...large, data: new Uint8Array(2 ** 20 - 1038) }];
  const followUp = { afterMillis: 86_400_000, events, unless: { types: ["U".repeat(1024)] } };
  assert.equal((await kestrel.append(less, { followUp })).kind, "committed");
});

const stop = new AbortController();
const stale: unknown[] = [];
const mail = async ({ receipt }: Message) => {
  stop.abort();
  await kestrel.decide({}, () => ({ append: { type: "Mailed", tags } }), { ack: receipt });
  stale.push(...(await kestrel.consumers.ack("traced", [receipt])));
};
await kestrel.consumers.put("traced", { types: ["Paid"] });
await kestrel.consumers.work("traced", mail, { signal: stop.signal });
await kestrel.consumers.delete("traced");
assert.equal(stale.length, 1, "the decision did not use its receipt");
await kestrel.append({ type: "Plain", tags });

assert.deepEqual(
  (await kestrel.read({ tags })).events.map((event) => [
    resumeTrace(event, currentTrace),
    ...Object.keys(event.metadata),
  ]),
  [[paying, "traceparent"], [undefined, "traceparent"], [paying, "traceparent"], [undefined]],
);
kestrel.close();
