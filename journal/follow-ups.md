# Follow-ups

## The problem

A hold whose server had died blocked its seat until a sweeper of the user's found it, and a paused server's payment
committed two seconds after its deadline. Only the serial step can decide between a payment and an expiry.

## The design

- **They stay in the log.** The index's table has one row for each run of up to 64 that fall due together. A heap in
  memory would bound them by memory, and have to be rebuilt by each leader. A row for each would add two writes to every hold.
- **`unless` is judged when one is due,** as an ordinary condition. Cancelling it when the payment comes would cost every append a look-up.
  The price is that `pending` includes holds that have been paid for.
- **Once:** the events, the record of the end and the removal of the row are one batch.
- **A deadline** is judged by its batch's timestamp, which is fixed when the first deadline needs it.

The alternatives were reasoned about, and not built.

## Measured

One node and the driver shared three cores of a machine whose load average was 70 to 160, so the p99s are rough.

`onsale --expiry --rules --scale 0.1 --rate 6000` fired 2,230 expiries a second, none early, with a p99 lag of 37, 38 and
38 ms. In a profile of three voters, the timer, its pool and their part of the serial step took 8% of the leader's processor time.

`paths/follow-ups/Million.java` lets a million fall due together beside 1,000 appends a second. All were released in 13.2 s.
The buyers' p50 went from 3.2 to 3.8 ms, their p99 from 21 to 31, and the longest wait was 67.

## Pacing

A round fires 128, or as many as it schedules. With rounds of two milliseconds that is 64,000 a second, which a large machine
has to spare and three cores do not. So we tried a token bucket as well, `paths/follow-ups/pace-by-cores.patch`: the highest
rate at which the epoch had scheduled them, plus 2,000 a second for each core.

| 50,000 fall due together | Seconds | `slowdown` |
|---|---|---|
| 128 a round | 1.7, 1.5, 1.8 | 3.07, 1.79, 2.29 |
| And the bucket | 4.1, 4.0 | 2.48, 2.97 |

We had guessed that it would meet the target of 2. It made the releases later, and gained the buyers nothing that showed through the noise.
In the million's run it did not bind, since those were placed at 70,000 a second (13.6 s, and a p99 from 7 to 50 ms). It is not in the product.
The next thing to try is to pace by what the buyers wait, as a copy is paced.

Follow-ups end in order, so an ordinary hold that falls due during a burst waits behind it. `expiryLagP99Ms` does not cover those.
