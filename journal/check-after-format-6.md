# The check after entry format 6

The [independent fault check](../lab/blackbox/README.md) ran on a release built from `3bfbb4e8`, with `e82adefd` and
`2f8ca06c` where a schedule needs them. It found no lost append and no wrong answer. **It ran only a few schedules, once
each, with three voters.** The machine was busy with other tests, so the runs say nothing of speed.

## What changed in the check

- After a fork its bare positions were Invalid, as the changelog says. Each call now names the history that its node last
  reported. A call that is turned down for that counts as refused, so it must not be in the log. `P200` complains unless
  that history had really ended. Subscribers take their progress from `progress=events`, which has the position.
- Read replicas of this build get the cluster's id in their list.
- A probe keeps cursors and sends them back bare (`P197`, `P198`). After a fork it also sends those that the ended
  history gave, or would have given, beyond `sharedThrough`, in reads and in conditions (`P199`).
- `P196` holds each follow-up's first sighting against its delay, on the recorder's monotonic clock.
- W1 is new. It steps the wall clocks that the nodes read. Only there, two checks allow for the steps, as the documents
  do: timestamps say nothing of a delay, and the log's time may be ahead by the largest step so far.
- [The list](../lab/blackbox/PROMISES.md) has fifteen more promises, P196 to P210.

Seven forged answers for the new checks were put into E4's record, and each was caught. So were two earlier forgeries,
for the two checks that W1 touches. The other forgeries were not run again.

## The runs

| Schedule | What it does | Seed | Calls | Kept cursors read across a fork | Lost ones refused | Verdict |
|---|---|---|---|---|---|---|
| M1x1 | Grows on `2f8ca06c`, is upgraded, accepts two losses | 147303 | 164,966 | 133 | 196 | ok |
| E4x3 | An interrupted promotion, with 64 follow-ups pending | 147303 | 60,612 | 48 | 90 | ok |
| W1x3 | Steps of the clocks, with 631 follow-ups that committed | 610608 | 34,972 | | | ok |
| N1x3 | Two vouches after power cuts, with a replica, an archive and backups | 610608 | 114,081 | 164 | 298 | ok |
| E5x3 | A rolling upgrade from `e82adefd` under the checkout | 610608 | 45,739 | | | ok |
| M3x3 | Three accepted losses, with kills as each history begins | 610608 | 98,350 | 111 | 147 | ok |
| D2x3 | A bare majority reboots, and is vouched for | 610608 | 37,959 | 13 | 25 | ok |
| U1x3 | An upgrade, the way back and the upgrade again, with leaders killed | 610608 | 131,719 | | | ok |
| M2x3 | Twice, all disks but one are lost, and voters crash as they refill | 610608 | 83,844 | 74 | 126 | ok |

"Calls" leaves out the probe's. A first start of M1x1 and E4x3 was ended after 54 s and not judged, for two mistakes in
the adapted recorder: the probe crashed, and subscribers sent a parameter and an id that `2f8ca06c` does not take.

In W1 the log ran 3,600 s ahead once that step was confirmed. It was not seen to follow the second hour, which came while
all voters were down. That fits the guide: the rig's reboot removes only the seal, and the monotonic clock runs on.

## Not covered

- Every schedule that the table lacks, which is all of the standard set but D2. Nothing ran with five voters,
  TLS, scoped tokens, damaged or full disks, old disks, an import, Kestrel's own clients or a view. The adapted recorder is
  untried in those schedules.
- The promises that only those schedules check, and all that the list marks "not by this check". Of the new ones, those are
  P201, P203, P205 and P210, most of P202, and the refusals of P206, P207 and P209. P208's schedules did not run.
- No schedule gives up an acknowledged append. So most lost cursors were worked out by the guide's formula, and were never
  handed to a client. Cursors went only over HTTP, as an `after`, and not to a restored cluster.
- A change to the gateway's `ConsumerCalls` that came after `3bfbb4e8`.
- A nack's delay, a step while the machines are really off, and clocks that are behind the true time.
