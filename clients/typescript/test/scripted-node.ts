import { create, fromBinary, toBinary, type DescMethod } from "@bufbuild/protobuf";
import * as grpc from "@grpc/grpc-js";
import { Kestrel, type KestrelOptions } from "@kestrel/client";
import type { TestContext } from "node:test";
import { Admin, NodeStatus_Role } from "../src/generated/kestrel/v1/admin_pb.js";
import { Store } from "../src/generated/kestrel/v1/store_pb.js";
import { runClockDuring } from "./clock.js";

export const HISTORY = "0194a3c0-0000-7000-8000-000000000001";

/** Steps of a script that are not replies. */
export const BREAK = Symbol("the call fails");
export const HANG = Symbol("the call is never answered");

/** For a stream, a step is the list of what it sends, and pauses in milliseconds. A promise is a reply that comes later. */
type Step = object | typeof BREAK | typeof HANG;
type Script = Partial<Record<keyof typeof Store.method, Step[]>>;

/**
 * A node that gives its answers in a set order, and repeats the last. It is for orders that a real cluster cannot be
 * made to produce at will; the shared scenarios test the client against a real one.
 */
export async function scripted(
  test: TestContext,
  script: Script,
  options: KestrelOptions = {},
  serverOptions: grpc.ServerOptions = {},
  listen = { host: "127.0.0.1", port: 0 },
) {
  runClockDuring(test);
  const status: Record<string, unknown> = { ready: true, role: NodeStatus_Role.LEADER, history: HISTORY };
  const requests: { method: string; request: any; headers: grpc.Metadata }[] = [];
  const server = new grpc.Server(serverOptions);
  const serve = (method: DescMethod, answer: (request: unknown, headers: grpc.Metadata) => Step) =>
    server.register(
      `/${method.parent.typeName}/${method.name}`,
      async (call: any, reply?: grpc.sendUnaryData<object>) => {
        const step = answer(call.request, call.metadata);
        const broken = { code: grpc.status.UNAVAILABLE, details: "broken" };
        if (step === HANG) return;
        if (reply && step instanceof Promise) return void step.then((late) => reply(null, late));
        if (reply) return step === BREAK ? reply(broken) : reply(null, step);
        for (const message of step as Step[]) {
          if (message === HANG) return;
          if (message === BREAK) return call.emit("error", broken);
          if (typeof message === "number") await new Promise((resolve) => setTimeout(resolve, message));
          else call.write(message);
        }
        call.end();
      },
      (reply: any) => Buffer.from(toBinary(method.output, create(method.output, reply))),
      (request) => fromBinary(method.input, request),
      method.methodKind === "unary" ? "unary" : "serverStream",
    );

  serve(Admin.method.status, () => status);
  for (const [method, steps] of Object.entries(script)) {
    serve(Store.method[method as keyof Script], (request, headers) => {
      requests.push({ method, request, headers });
      return steps.length > 1 ? steps.shift()! : steps[0]!;
    });
  }
  const port = await new Promise((resolve, reject) =>
    server.bindAsync(`${listen.host}:${listen.port}`, grpc.ServerCredentials.createInsecure(), (error, bound) =>
      error ? reject(error) : resolve(bound),
    ),
  );
  const address = `${listen.host}:${port}`;
  const kestrel = new Kestrel(address, { timeout: 60_000, ...options });
  test.after(() => {
    kestrel.close();
    server.forceShutdown();
  });

  /** Resolves once the node has had this many requests. */
  async function received(count: number): Promise<void> {
    while (requests.length < count) await new Promise((resolve) => setTimeout(resolve, 5));
  }
  return { kestrel, requests, received, address, status };
}

export function answer(kind: string, value: object = {}) {
  return { answer: { case: kind, value } };
}

export function stored(position: number, type = "SeatSold") {
  return { position: BigInt(position), event: { type, tags: ["seat:A1"] } };
}
