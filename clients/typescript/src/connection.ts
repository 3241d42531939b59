import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import type { DescMessage, DescMethod, MessageInitShape, MessageShape } from "@bufbuild/protobuf";
import * as grpc from "@grpc/grpc-js";
import { isIP, isIPv6 } from "node:net";
import { checkServerIdentity } from "node:tls";
import * as decode from "./decode.js";
import { InvalidError } from "./errors.js";
import { InvalidSchema, RefusedSchema, type Refused } from "./generated/kestrel/v1/store_pb.js";
import { split } from "./hosts.js";

export type Method<I extends DescMessage, O extends DescMessage> = DescMethod & { input: I; output: O };

const CHANNEL_OPTIONS: grpc.ChannelOptions = {
  // Every attempt must be one that the client has counted.
  "grpc.enable_retries": 0,
  "grpc.service_config_disable_resolution": 1,
  "grpc.use_local_subchannel_pool": 1,
  "grpc.max_receive_message_length": 32 << 20,
  "grpc.initial_reconnect_backoff_ms": 50,
  "grpc.max_reconnect_backoff_ms": 750,
  "grpc.dns_min_time_between_resolutions_ms": 1_000,
  // Replaces a connection whose other end has vanished without closing it.
  "grpc.keepalive_time_ms": 10_000,
  "grpc.keepalive_timeout_ms": 10_000,
};

const REDIAL_MILLIS = 5_000;

/** No node takes more. gRPC cuts off a far larger message without an answer, which would look like Unknown. */
const MOST_REQUEST_BYTES = 16 << 20;
/** gRPC does not say how far a request has come. One above this size is given the time that the slowest link takes. */
const LARGE_REQUEST_BYTES = 64 << 10;
const SLOWEST_BYTES_A_MILLISECOND = 16;

/** TLS cannot name a server by its IP address, and newer releases of Node refuse to try. */
const NO_NAME = "unnamed.invalid";

/** With no `ca`, Node's own authorities are trusted. */
export interface Tls {
  ca: Buffer | null;
}

export interface Pending<T> {
  reply: Promise<T>;
  cancel(): void;
}

/** A node allows 4,096 calls on a connection. One more would wait for another to end, which a subscription never does. */
const STREAMS_PER_CHANNEL = 1_000;

/** One attempt at a time, on the gRPC channels to one node. It keeps the process alive only while a call is open. */
export class Connection {
  #redialedAt = -Infinity;
  #client: grpc.Client;
  /** The first is that of all other calls. */
  readonly #channels: { client: grpc.Client; streams: number }[] = [];
  #aside?: Connection;
  /** The open calls with a large request, or an answer that has begun, and until when that explains their wait. */
  readonly #transfers = new Map<grpc.ClientUnaryCall, number>();

  constructor(
    private readonly address: string,
    private readonly tls: Tls | undefined,
  ) {
    this.#client = this.#addChannel().client;
  }

  get connected(): boolean {
    return this.#client.getChannel().getConnectivityState(false) === grpc.connectivityState.READY;
  }

  /** Whether a large message is on its way, behind which any other call may have to wait. */
  get isTransferring(): boolean {
    return [...this.#transfers.values()].some((until) => performance.now() < until);
  }

  /** A second one to the same node, on which nothing waits behind a large message. */
  get aside(): Connection {
    return (this.#aside ??= new Connection(this.address, this.tls));
  }

  /** @param longest the timeout if the request is large */
  unary<I extends DescMessage, O extends DescMessage>(
    method: Method<I, O>,
    request: MessageInitShape<I>,
    headers: grpc.Metadata,
    timeout: number,
    longest = timeout,
  ): Pending<MessageShape<O>> {
    let call: grpc.ClientUnaryCall | undefined;
    const reply = new Promise<MessageShape<O>>((resolve, reject) => {
      const [path, encode, parse] = describe(method);
      const bytes = encode(request);
      if (bytes.length > MOST_REQUEST_BYTES)
        throw new InvalidError("TOO_LARGE", "request", "request: is over 16 MiB; split it");
      const isLarge = bytes.length > LARGE_REQUEST_BYTES;
      const options = { deadline: Date.now() + Math.ceil(isLarge ? longest : timeout) };
      const made = this.#client.makeUnaryRequest(
        path,
        () => bytes,
        parse,
        request,
        headers,
        options,
        (error, value) => {
          this.#transfers.delete(made);
          if (error) reject(error);
          else resolve(value!);
        },
      );
      if (isLarge) this.#transfers.set(made, performance.now() + bytes.length / SLOWEST_BYTES_A_MILLISECOND);
      // A node sends the headers only once it has the answer.
      call = made.once("metadata", () => this.#transfers.set(made, Infinity));
      made.once("status", () => made.removeAllListeners("metadata"));
    });
    return { reply, cancel: () => call?.cancel() };
  }

  stream<I extends DescMessage, O extends DescMessage>(
    method: Method<I, O>,
    request: MessageInitShape<I>,
    headers: grpc.Metadata,
  ): grpc.ClientReadableStream<MessageShape<O>> {
    const channel = this.#channels.find(({ streams }) => streams < STREAMS_PER_CHANNEL) ?? this.#addChannel();
    const stream = channel.client.makeServerStreamRequest(...describe(method), request, headers);
    channel.streams++;
    return stream.once("status", () => channel.streams--);
  }

  /**
   * For a name that has led to no ready node. gRPC would stay with the first address that accepted, and would wait minutes for
   * a machine that is off before it looked the name up again. Calls that have begun carry on.
   */
  redial(): void {
    const { name, ip } = split(this.address);
    if (isIP(ip ?? name) || performance.now() - this.#redialedAt < REDIAL_MILLIS) return;
    this.#redialedAt = performance.now();
    this.close();
    this.#channels.length = 0;
    this.#client = this.#addChannel().client;
  }

  close(): void {
    for (const { client } of this.#channels) client.close();
    this.#aside?.close();
    this.#aside = undefined;
  }

  #addChannel() {
    const { address, name, port, ip } = split(this.address);
    const target = !ip ? address : isIPv6(ip) ? `[${ip}]:${port}` : `${ip}:${port}`;
    const asName = { "grpc.default_authority": address, "grpc.ssl_target_name_override": isIP(name) ? NO_NAME : name };
    const credentials = this.tls
      ? grpc.credentials.createSsl(this.tls.ca, null, null, {
          checkServerIdentity: (_, certificate) => checkServerIdentity(name, certificate),
        })
      : grpc.credentials.createInsecure();
    const channel = {
      client: new grpc.Client(target, credentials, { ...CHANNEL_OPTIONS, ...asName }),
      streams: 0,
    };
    this.#channels.push(channel);
    return channel;
  }
}

/** OpenSSL sees a block only at the start of a line, which files that were joined do not always give it. */
export function authorities(pem: string | Uint8Array): Buffer {
  const text = Buffer.from(pem).toString();
  if (!/-----BEGIN (TRUSTED )?CERTIFICATE-----/.test(text))
    throw new TypeError("tls.ca holds no certificate in PEM; give the contents of the cluster's ca.pem");
  return Buffer.from(text.replace(/\ufeff?-----BEGIN /g, "\n-----BEGIN "));
}

function describe<I extends DescMessage, O extends DescMessage>(method: Method<I, O>) {
  return [
    `/${method.parent.typeName}/${method.name}`,
    (request: MessageInitShape<I>) => Buffer.from(toBinary<I>(method.input, create<I>(method.input, request))),
    (reply: Buffer) => fromBinary<O>(method.output, reply),
  ] as const;
}

/** Why a call failed. A node that ended it on purpose says why in the trailers. */
export function explain(error: unknown): { message: string; invalid?: InvalidError; refused?: Refused } {
  if (error instanceof InvalidError) return { message: error.message, invalid: error };
  const { details, metadata } = error as Partial<grpc.ServiceError>;
  const invalid = trailer(metadata, InvalidSchema);
  return {
    message: details || String(error),
    invalid: invalid && decode.invalid(invalid),
    refused: trailer(metadata, RefusedSchema),
  };
}

function trailer<T extends DescMessage>(trailers: grpc.Metadata | undefined, type: T): MessageShape<T> | undefined {
  try {
    const [bytes] = trailers?.get(`${type.typeName}-bin`) ?? [];
    return bytes instanceof Buffer ? fromBinary(type, bytes) : undefined;
  } catch {
    // The call has failed in any case, and one that cannot be explained counts as unanswered.
    return undefined;
  }
}
