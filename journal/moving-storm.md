# A storm whose hot tag moves

## The problem

`storm-plain` has one hot tag and 10,000 winners, so it rewards making losers wait for their turn. It cannot show what that costs those who will never win, on a tag that has only just become hot.

## Options

| Rivals | Why not |
|---|---|
| Arrive steadily, for a code with many uses | A "no" is not true until the last use is sold, so its wait measures the rate of sales, as `storm-plain` does already. |
| Arrive steadily, for a code with few uses | It is sold out within milliseconds. Under 1% ever lose a race, and the p99 sees only plain reads. |
| **Arrive at once, for a code with few uses** | Chosen. All read that there is room, all append, and all but ten must be told "no". |

Each crowd has 2,000 buyers, five on each server, and waits run from its planned moment. The audit checks that each code sold exactly its uses, and that every "no" was true.

## Why a "no" took 683 ms

A log of the line's rounds showed that each code was gone after 150 ms. The rest went on four or five turns that nobody took, each as long as twice the rivals' usual time away.
That time had been learnt from the **herd**: the 400 losers who were all answered at once before the line formed, and who were slow only because of each other.

| Option | |
|---|---|
| Later rounds last twice the quickest rival's time | One near rival among distant ones would then release the whole line whenever somebody walks away. Not built. |
| A client says that it passes its turn | A new message, which only our clients would send. Not built. |
| **The herd prolongs the turn under way, and teaches nothing** | Chosen. The price: a new line of distant rivals can be released once more before their distance is known. |

With the full crowd, 2,000 bystanders a second and five busy cores, one run each: the median "no" fell from 1,333 to 507 ms, and its p99 from 1,749 to 994.

At full size on a quiet machine of 32 cores, alternately, with passing audits:

| | Before | After |
|---|---|---|
| `--moving`: the p99 of a "no", ms | 558, 530, 542 | 153, 164, 152 |
| Over the bystanders' p99; the target is 3 | 65 to 74 | 19 to 21 |
| `storm-plain`: all answered, s | 2.68 | 2.18, 1.95, 2.48 |
| Attempts a sale | 1.12 | 1.37, 1.36, 1.72 |
| Bystanders' slowdown | 5.0 | **8.3, 5.4, 18** |

The plain storm's "before" is one earlier run, and not part of this series. It looks as if its bystanders pay for the extra release of the line.
A client that says when it passes its turn would spare both the waiting and that release.
