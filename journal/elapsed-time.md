# Delays count measured time only

## The problem

A follow-up was due when the log's timestamp passed its append's plus the delay, and a nack's delay was stored the same way. Four rounds of patches
taught that to ignore large steps, outages and leaps ([one](bugs/clock-step-during-a-reboot.md), [two](bugs/slow-clocks-release-holds.md)), and each left a gap.
Three steps of 25 s released a hold of 75 s in 4.5, and a log that had once been a day ahead released nothing for a day. See [the bug](bugs/FIX2-clocks-end-delays-early-or-never.md).

## The design

The log has a second clock, which only monotonic clocks advance. A batch that begins a delay or ends a follow-up has a reading of it. A leader goes on from the
last reading, counting from when its own process first saw that one. That was after the reading was taken, so two readings never differ by more than the real time
between them. The hash chain does the rest: a deposed leader's readings commit only on the history that it began with.

- **Followers watch too.** Counting from the election would lose up to ten seconds at each one. Counting from a process's own earlier clock would be wrong,
  since another leader may have begun a hold at a lower reading meanwhile.
- **Readings have a serial.** A restarted leader can log the very value that a follower saw minutes ago, and that follower would then count those minutes.
- **Ten seconds between readings** on an idle log with a delay pending. A young process logs after half its uptime, from a second on, or a cluster in a crash
  loop would never release a hold.
- **A row of its own,** not a field of the follow-ups' totals, since consumers need it where no follow-up was ever made.
- **A release waits up to two seconds for its timestamp.** Programs and checkers compare the two timestamps, and two leaders' clocks differ by some milliseconds.
- **A follow-up's identity** is still its timestamp plus its delay. Only the row's key is on the new clock.

## Delays of which only a timestamp is known

The clock starts at the log's time, so rows of format 5 and of an import keep their meaning. What they must not count is kept as a total and the time at which the
last of it ended. A row that falls due is put off by the total, but at worst begins again at that end. This is exact for one outage, and never early.

An export has no readings. When events are stamped over a second further ahead of the clock than before, under a pending delay, the leader writes that total in a
row which an export does carry, in the events' own batch. The importer copies it like any other, and the first leader heeds it, and adds the second
that may be [untold](check-of-delays.md). A consumer's page loses its readings in an export.

| Other options, by argument | Why not |
|---|---|
| Rewrite every row at the switch | It reads the batch of each pending range, must resume after a change of leader, and delays the switch meanwhile. |
| Keep all 32 outages in the log | Exact, but `Outages` could never be deleted. |
| Start the clock at the last timestamp, always | Format 5 logs nothing while idle, so a hold of a day could last two. |
| Export every reading | A line for each batch of holds, and the importer needs it before the events that it follows. |
| Every imported delay begins again | Simple and never early, but a reminder in a year would come after two. |
| Note the reading as each batch is applied | It would decode every batch's records on the applying thread. A look at the index every 50 ms loses only that much. |
| Count a restart by the machine's uptime, from the file `clock` | It would shorten only a rare lateness, and bring back a file that a snapshot can put back. |

## Wrong guesses

- A voter with no note took the applied head for the end of a restored log. While a node starts, that head is anywhere, and a hold lasted five hours too long.
  `afterARestoreAHoldHasTheTimeThatItHadLeft` showed it. The stored head says it now.
- The row for exports was first written as soon as time went unmeasured. An idle imported cluster then exported a line that its source had not.
  `anImportLeavesPendingOnlyWhatItsExportDoesNotEnd` showed it. Only events' timestamps reach an import, so the row waits for one.

## Cost

42 bytes of row in each batch that schedules or ends a follow-up, or rewrites a page with a delay, and about 8,600 small batches a day on an idle log with a delay
pending. Time in which no voter ran no longer counts, however short. `confirm-clock` no longer releases the holds of a laptop that has slept. Nothing was timed.

## Not done

Waiting retries still live in a consumer's memory, so a consumer reads no further while they fill its share. They could be evicted as a strict consumer's parked
messages are: defer their keys, and keep a row by due time with the failures. But eviction finds a message again by its key, which only strict consumers give to
every message, and `StateLoader` moves the frontier past deferrals in the index only for those.
