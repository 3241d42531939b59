import type { Cursors } from "./cursors.js";
import * as decode from "./decode.js";
import * as encode from "./encode.js";
import type * as wire from "./generated/kestrel/v1/store_pb.js";
import type { Newest, Query, StoredEvent } from "./model.js";

/**
 * Something that a decision needs to know, drawn from the events that match one query. The decision's append commits
 * only if no further event has matched that query, so the fact is still true at the commit.
 */
export class Fact<T> {
  /** @internal */
  readonly selection: wire.Selection;
  /** @internal */
  readonly from: (matches: wire.Matches, cursors: Cursors) => T;

  private constructor(selection: wire.Selection, from: (matches: wire.Matches, cursors: Cursors) => T) {
    this.selection = selection;
    this.from = from;
  }

  /** The newest matching event. It costs the same however long the history is. */
  static latest(query: Query): Fact<StoredEvent | undefined> {
    return new Fact(
      encode.selection(query, { backwards: true, limit: 1 }),
      ({ events }, cursors) => decode.events(events, cursors)[0],
    );
  }

  /** The type and position of the newest match. The index has them, so on a long log it is cheaper than `latest`. */
  static newest(query: Query): Fact<Newest | undefined> {
    return new Fact(
      encode.newest(encode.selection(query)),
      ({ newest }, cursors) => newest && { ...decode.place(newest.position, cursors), type: newest.type },
    );
  }

  static exists(query: Query): Fact<boolean> {
    return Fact.latest(query).map((event) => event !== undefined);
  }

  /** How many events match. It reads none of them. */
  static count(query: Query): Fact<number> {
    return new Fact(encode.counting(encode.selection(query)), ({ count }) => Number(count));
  }

  /** The sum of the amounts that the matches give the query's one tag. It reads none of them. */
  static sum(query: Query): Fact<bigint> {
    return new Fact(encode.summing(encode.selection(query)), ({ sum }) => BigInt(sum));
  }

  /** Every matching event, oldest first. */
  static events(query: Query): Fact<StoredEvent[]> {
    return new Fact(encode.selection(query), ({ events }, cursors) => decode.events(events, cursors));
  }

  map<U>(convert: (value: T) => U): Fact<U> {
    return new Fact(this.selection, (matches, cursors) => convert(this.from(matches, cursors)));
  }
}

export type Facts = Readonly<Record<string, Fact<unknown>>>;

export type Values<F extends Facts> = { [Name in keyof F]: F[Name] extends Fact<infer T> ? T : never };
