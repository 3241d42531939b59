// A scripted node shares its process with the client, so on a busy machine both stall together. By the real clock the
// client would then give up an attempt that the script has answered. This clock moves a little with each turn of the
// event loop and never catches up, so every timeout is judged as on an idle machine.
import { install } from "@sinonjs/fake-timers";
import type { TestContext } from "node:test";

const TICK_MILLIS = 5;

const real = { setInterval, clearInterval };
const clock = install({
  now: Date.now(),
  toFake: ["setTimeout", "clearTimeout", "setInterval", "clearInterval", "Date", "performance"],
});
// A process is never 0 ms old.
clock.tick(TICK_MILLIS);

let tests = 0;
let ticker: NodeJS.Timeout | undefined;

export function runClockDuring(test: TestContext): void {
  if (tests++ === 0) ticker = real.setInterval(() => clock.tick(TICK_MILLIS), TICK_MILLIS);
  test.after(() => {
    if (--tests === 0) real.clearInterval(ticker);
  });
}
