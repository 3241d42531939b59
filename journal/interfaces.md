# Timing every interface

Only the Java client had been timed. `./kestrel bench interfaces` puts the same calls through all five interfaces, so
that the worst gap can be closed first. [The manual](../docs/benchmarks.md#interfaces) says what it runs.

## Choices

None of the options that were left was built, so none has numbers.

- **The harness draws every input and checks every answer.** A driver only makes calls and notes when each ended. The
  other way, a load and a checker in each language, would be three copies that could drift apart. The price is that
  calls go out in batches of about a second, and the end of each batch has idle callers, which lowers every rate a little.
- **Rates come from a closed loop, and waits from an open one.** A closed loop's waits are only its callers divided by its
  rate. A search for each cell's highest open-loop rate, as in `spread`, would take hours for 50 cells.
- **All interfaces are timed at one rate,** half that of the slowest, so that their waits can be compared. They say
  nothing of how a fast interface behaves near its own limit.
- **The drivers of the client scenarios were not reused.** They take a line of JSON for each call, so the pipe would be in
  every wait. Their installation is shared, in `ClientBuilds`, and is skipped while the sources are unchanged, since a
  second `npm ci` would delete the packages from under a test that runs at the same time.
- **A decision's event has a digest of data only.** The first draft included positions, which Python's facts do not have.
