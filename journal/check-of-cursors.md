# An independent check of cursors

It covers [the nodes](cursors.md), [the clients](cursors-in-clients.md) and the head of UmaDB's reads. Nothing was timed.

## What broke

- [A read from another history's cursor looked up to date](bugs/foreign-cursor-looks-up-to-date.md), and a card was overdrawn.
- [A lost `lineage` file](bugs/lost-lineage-file.md) stopped a sole voter, and a lineage that was cut short let lost positions pass.
- [An Axon token that was made by hand](bugs/handmade-axon-token-out-of-order.md) compared wrongly.
- Reads on Exchange did not check the history again after they had waited. They now do. That race was not forced in a test.
- Python's and TypeScript's refusals advised forgetting a later history than was needed.
- The guide said that two restores overlap only if a clock is behind. They also do once the earlier has grown enough.

## What held

**On processes.** A kept cursor, a new one and a lost one each went to `/v1` (append, read, count, a consumer) and `/dcb` (read, append).
Every lost one got 422, and every other 200. The cases, in three chains of forks:

- a false vouch, a true vouch, an accepted loss, a read replica of that, and its promotion;
- a founder a year ahead, a restore to before that fork, a founder 400 days behind, and one 200 years ahead, which stayed below 2^53;
- a restore by `e82adefd`, with and without `--forget-history`, and then a growth to three. `init` was refused beside a voter of `e82adefd`.

**The real `umadb` 0.7.8 and `eventsourcing-umadb` 0.4.4.** A till crossed a restore and applied each event once. One that had seen lost events got an error.

**The real Java, Python and TypeScript clients of `e82adefd`,** before and after a restore. Appends, conditions, reads, subscriptions, checkpoints with a history
and repeated decisions worked. They take cursors too. They name the present history, so they still let a stored lost position pass, as they did.

**The three ports** gave the same answers in 15,801 random histories, with terms, forgotten ancestors and forks of `e82adefd`. Against a model that knows each event, none
of 180,357 cursors stood for other events. That model leaves out terms, `--forget-history` and the older forks. Axon's `Forks` agrees with the nodes on ties (`TokenOrderTest`).

**By reading only:** the look-up of a key across a change of history, `LineageSearch` beside strays, `keptByAVouch` after a crossing, groups with a used key,
the console, views and the relay.

## What remains

- **A voter that goes back to `e82adefd` after a fork of this release takes lost positions.** That was seen. It does not even apply its own partial guard, since it does not
  know the id's version. To refuse it would end the way back at entry format 5.
- **A stale `--forget-history`** holds for a second restore of that history. Refusing the option before `init` would end that. But the guides of `e82adefd` give it
  just there, for a growth or a promotion, and a node sees the same in both cases. So it stays an operator's word.
- **Siblings share 53 bits.** With ten minutes between two restores, the earlier reaches the later one's cursors after 600 million events.
- An `atLeast` with another history's cursor waits and is refused, where Invalid would say more. A `before` with one reads to the head.
- A token that may only append cannot look up its key. So its client calls a resend with an unproved cursor Invalid, though the append may be stored.
- `Position`s of two histories are equal if their values are. Use `cursor()` as the key of a map that outlives a client.

Not tried: Axon's engine of `e82adefd`, a processor with merged segments, a browser, and forks under load.

## The changed tests

| Test | Verdict |
|---|---|
| `UnpinnedAppendsTest` and `LostPositionsTest`, deleted | Their classes are gone. `CursorGuardTest` and `CursorsTest` refuse all that they did, and more. |
| `BarePositionTest` | Stricter, but for the two cases that now send cursors, as the upgrade step says. |
| `UmaDbTest`: a read with `start` has a head | A narrower promise, which the guide states. The library needs it. |
| Exact JSON, `history.test.ts`, `EngineTest`, `KafkaRelayTest` | As strict |
| The fault run counts OTHER_HISTORY as Refused | Sound: such a call must still not be applied. `ClientDoor` does so only if the client crossed a fork during the call. `NodeHistory` misses a false Invalid if the node dies or moves on before the next status, or if it has been left behind. The doors named no history before, so nothing that was checked is lost. But after a fork the run sends no bare cursor. |
| The fault run counts a keyless commit as Unknown if no node converts its cursor | **Looser,** for just the last answers before all nodes die. It now falls back on the histories that nodes have shown. That change has no test of its own, and needs another reader. |
