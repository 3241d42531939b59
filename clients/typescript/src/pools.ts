import type { MessageInitShape } from "@bufbuild/protobuf";
import type { Cluster } from "./cluster.js";
import { Deadline } from "./deadline.js";
import * as decode from "./decode.js";
import * as encode from "./encode.js";
import { InvalidError, UnavailableError, UnknownOutcomeError } from "./errors.js";
import { Admin, type PoolChangeSchema } from "./generated/kestrel/v1/admin_pb.js";
import type { Pool } from "./model.js";
import { repeat } from "./read.js";

/** A change holds for every append after this place. */
export interface PoolChanged {
  position: number;
  cursor: number;
}

/**
 * The pools that appends pick from. A change needs a token that may set rules. After an `UnknownOutcomeError`, make the
 * same change with its `key`. Until then it could undo a later one.
 */
export class Pools {
  constructor(
    private readonly cluster: Cluster,
    private readonly timeout: number,
    private readonly closing: AbortSignal,
  ) {}

  /** In place of any pool of the same name. */
  async set(pool: Pool, options: { key?: string } = {}): Promise<PoolChanged> {
    return this.#change({ case: "set", value: encode.pool(pool) }, options);
  }

  /** It is no error if there is no such pool. */
  async remove(name: string, options: { key?: string } = {}): Promise<PoolChanged> {
    return this.#change({ case: "remove", value: encode.text("name", name) }, options);
  }

  /** By a fresh read. */
  async get(name: string): Promise<Pool | undefined> {
    const request = { name: encode.text("name", name) };
    const { pool } = await repeat(this.cluster, Admin.method.getPool, () => request, this.#deadline(), {
      reach: ({ head }) => head,
    });
    return pool && { name: pool.name, rule: pool.rule, rows: pool.rows.map(({ tags }) => tags) };
  }

  async #change(
    change: MessageInitShape<typeof PoolChangeSchema>["change"],
    options: { key?: string },
  ): Promise<PoolChanged> {
    const key = encode.key(encode.checkFields("options", options, ["key"]).key ?? encode.newKey());
    let sent = 0;
    const request = () => {
      sent++;
      return { key, change };
    };
    try {
      const { position } = await repeat(this.cluster, Admin.method.changePool, request, this.#deadline(), {
        reach: (changed) => changed.position,
      });
      return decode.place(position, this.cluster.pin.cursors);
    } catch (error) {
      // An InvalidError answers only the last attempt.
      if ((error instanceof InvalidError && sent > 1) || (error instanceof UnavailableError && sent > 0))
        throw new UnknownOutcomeError(key, error);
      throw error;
    }
  }

  #deadline(): Deadline {
    return new Deadline(this.timeout, this.closing);
  }
}
