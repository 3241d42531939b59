import type { InvalidCode } from "./model.js";

/** The store will not take a read or a subscription, and trying again cannot help. */
export class InvalidError extends Error {
  override readonly name = "InvalidError";

  constructor(
    readonly code: InvalidCode,
    readonly field: string,
    message: string,
  ) {
    super(message);
  }
}

/** No node answered a read in time. */
export class UnavailableError extends Error {
  override readonly name = "UnavailableError";
}

/** A change may or may not take effect. Make the same one with this `key` to settle it. */
export class UnknownOutcomeError extends Error {
  override readonly name = "UnknownOutcomeError";

  constructor(
    readonly key: string,
    cause: Error,
  ) {
    super(`the change with the key ${key} may or may not take effect: ${cause.message}`, { cause });
  }
}
