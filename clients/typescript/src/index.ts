export { Kestrel, type KestrelOptions } from "./client.js";
export type { ConsumerOptions, Consumers, ConsumerStatus, Message, ParkedMessage } from "./consumers.js";
export type { Handler, WorkOptions } from "./worker.js";
export type { KeyReused, Logic, Outcome, Rejected, Verdict } from "./decide.js";
export { InvalidError, UnavailableError, UnknownOutcomeError } from "./errors.js";
export { Fact, type Facts, type Values } from "./facts.js";
export type { PoolChanged, Pools } from "./pools.js";
export { resumeTrace } from "./traces.js";
export type * from "./model.js";
