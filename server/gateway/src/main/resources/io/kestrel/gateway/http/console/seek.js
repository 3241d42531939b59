// Finds where in the log a position, key or time lies.

import { call } from "./api.js";
import { whole } from "./dom.js";

export const SEEK_HINTS = { position: "41", key: "order-17", time: "2027-01-04 15:00 (UTC)" };

export const LAST_POSITION = 2 ** 50 - 1;

const TIME = /^(\d{4}-\d\d-\d\d)(?:[ T](\d\d:\d\d(?::\d\d(?:\.\d+)?)?))? ?(?:([+-]\d\d):?(\d\d)?|Z|UTC|\(UTC\))?$/;

/**
 * Gives { around, first, last, atLeast, remark }: the position to centre the page on, the events to mark, how far the
 * page must reach, and what to tell the user. Null if the address seeks nothing.
 */
export async function seek({ position, key, time }, query) {
  if (position) return seekPosition(await parsePosition(position));
  if (key) return seekKey(key);
  return time ? seekTime(parseTime(time), query) : null;
}

/** A number above all positions is a cursor, as applications store them. */
export async function parsePosition(text) {
  const digits = text.replace(/[,_\s]/g, "");
  const number = Number(digits);
  if (!/^\d+$/.test(digits) || !Number.isSafeInteger(number)) throw new Error("A position is a whole number, such as 41.");
  if (number <= LAST_POSITION) return number;
  const [event] = (await read({ before: number + 1, backwards: true, limit: 1 })).events;
  if (event?.cursor !== number) throw new Error(`No event on this node has the cursor ${digits}.`);
  return event.position;
}

async function seekPosition(position) {
  if (position === 0) throw new Error("Positions begin at 1.");
  const { head } = await read({ limit: 0 });
  if (position > head) throw new Error(`There is no position ${whole(position)} on this node, whose log ends at ${whole(head)}.`);
  return { around: position, first: position, last: position, remark: `Position ${whole(position)} is marked.` };
}

/** The look-up is fresh, since "not used" from a node that lags would mislead. */
async function seekKey(key) {
  const { committed, first, last, declined, head } = await call(`v1/lookup?${new URLSearchParams({ key })}`);
  if (committed) {
    const where = first === last ? `position ${whole(first)}` : `positions ${whole(first)} to ${whole(last)}`;
    return { around: first, first, last, atLeast: head, remark: `This key committed at ${where}.` };
  }
  if (!declined) throw new Error(`This key has neither committed nor been closed, as of position ${whole(head)}. A conflict leaves no trace.`);
  const remark = `This key has no events. It was closed after position ${whole(declined.position)}: ${declined.message}.`;
  return { around: declined.position + 1, atLeast: head, remark };
}

/** Timestamps never decrease, so a binary search finds the place: 35 reads of one event among 30 billion. */
async function seekTime(millis, query) {
  let low = 1, high = (await read({ limit: 0 })).head + 1;
  while (low < high) {
    const middle = Math.floor((low + high) / 2);
    const [event] = (await read({ after: middle - 1, limit: 1, atLeast: middle })).events;
    if (Date.parse(event.timestamp) < millis) low = middle + 1;
    else high = middle;
  }
  const first = (await read({ query, after: low - 1, limit: 1 })).events[0]?.position;
  const moment = new Date(millis).toISOString().replace("T", " ").replace(/(\.000)?Z/, " UTC");
  const remark = first ? `The first at or after ${moment} is marked.` : `There is none at or after ${moment}.`;
  return { around: first ?? low, first, last: first, remark };
}

/** Without an offset it is UTC, as in the table, so a link means the same to everyone. */
function parseTime(text) {
  const [, date, clock = "00:00", hours = "+00", minutes = "00"] = TIME.exec(text.trim().toUpperCase().replace(",", ".")) ?? [];
  const millis = date ? Date.parse(`${date}T${clock}${hours}:${minutes}`) : NaN;
  // Date.parse would take February 30 for a day in March.
  if (Number.isNaN(millis) || !new Date(date).toISOString().startsWith(date)) {
    throw new Error("Write a time as 2027-01-04 15:00:30, which is UTC, or add an offset such as +01:00.");
  }
  return millis;
}

const read = request => call("v1/read", { ...request, consistency: "any" });
