// Carries W3C trace context in the events' metadata. It does nothing unless the application has OpenTelemetry's API.
import type * as OpenTelemetry from "@opentelemetry/api";
import { createRequire } from "node:module";
import type { StoredEvent } from "./model.js";

const api = load();

/** Not by `await import`, which would keep CommonJS programs from requiring this package. */
function load(): typeof OpenTelemetry | undefined {
  try {
    return createRequire(import.meta.url)("@opentelemetry/api") as typeof OpenTelemetry;
  } catch {
    return undefined;
  }
}

/** Adds the active span to an event's metadata. Baggage is left out, since the log would keep it for good. */
export function addTrace(metadata: Record<string, string>): Record<string, string> {
  if (api === undefined || "traceparent" in metadata) return metadata;
  api.propagation.inject(api.context.active(), metadata, {
    set(_, name, value) {
      if (name === "traceparent" || name === "tracestate") metadata[name] = value;
    },
  });
  return metadata;
}

/**
 * Runs `handle` under the span in which the event was appended, so that new spans and appends join its trace. A
 * consumer's worker does this by itself.
 */
export function resumeTrace<T>(event: StoredEvent | undefined, handle: () => T): T {
  if (api === undefined || event?.metadata.traceparent === undefined) return handle();
  return api.context.with(api.propagation.extract(api.context.active(), event.metadata), handle);
}
