// Carries W3C trace context in the events' metadata. It does nothing unless the application has OpenTelemetry's API.
import type * as OpenTelemetry from "@opentelemetry/api";
import { createRequire } from "node:module";
import type * as wire from "./generated/kestrel/v1/store_pb.js";
import type { StoredEvent } from "./model.js";

const MOST_METADATA_ENTRIES = 64;
const MOST_METADATA_BYTES = 64 << 10;
const AMOUNT_BYTES = 8;
const MOST_TAG_BYTES = 1024;

const api = load();

/** Not by `await import`, which would keep CommonJS programs from requiring this package. */
function load(): typeof OpenTelemetry | undefined {
  try {
    return createRequire(import.meta.url)("@opentelemetry/api") as typeof OpenTelemetry;
  } catch {
    return undefined;
  }
}

/** Adds the active span to an append's events, unless that would make it too large for the store. */
export function addTrace(events: wire.Event[], unless: wire.Query | undefined, picks: number, mostBytes: number): void {
  if (api === undefined) return;
  const trace: Record<string, string> = {};
  api.propagation.inject(api.context.active(), trace, {
    set(_, name, value) {
      // Baggage is left out, since the log would keep it for good.
      if (name === "traceparent" || name === "tracestate") trace[name] = value;
    },
  });
  if (trace.traceparent === undefined) return;
  const traced = ({ metadata }: wire.Event) => ("traceparent" in metadata ? metadata : { ...metadata, ...trace });

  let bytes = utf8Bytes(unless?.items.flatMap((item) => [...item.types, ...item.tags]) ?? []);
  for (const event of events) {
    const entries = Object.entries(traced(event));
    const metadataBytes = utf8Bytes(entries.flat());
    if (entries.length > MOST_METADATA_ENTRIES || metadataBytes > MOST_METADATA_BYTES) return;
    const amounts = Object.keys(event.amounts);
    let its = event.data.length + metadataBytes + AMOUNT_BYTES * amounts.length;
    its += utf8Bytes([event.type, ...event.tags, ...amounts]);
    bytes += event.perPicked ? picks * (its + MOST_TAG_BYTES) : its;
  }
  if (bytes <= mostBytes) for (const event of events) event.metadata = traced(event);
}

function utf8Bytes(texts: string[]): number {
  return Buffer.byteLength(texts.join(""));
}

/**
 * Runs `handle` under the span in which the event was appended, so that new spans and appends join its trace. A
 * consumer's worker does this by itself.
 */
export function resumeTrace<T>(event: StoredEvent | undefined, handle: () => T): T {
  if (api === undefined || event?.metadata.traceparent === undefined) return handle();
  return api.context.with(api.propagation.extract(api.context.active(), event.metadata), handle);
}
