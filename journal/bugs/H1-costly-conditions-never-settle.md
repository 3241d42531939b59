# H1. Costly conditions never settled

## How it showed

Twenty-four appends, each of which took a fifth of its timeout alone, were resent for 75 s to an idle cluster, and did
not all get a final answer. Such appends gather while commits pause, and then arrive together. This is what
[the hour's run](../final-check.md#calls-that-did-not-settle) had met.

## Cause

Up to 16 long walks shared a core in equal turns, so all of them missed their deadlines. Each resend began again from
nothing. An append that took longer than its timeout even alone could never settle.

## Fix

- **A resend goes on.** When an attempt runs out of time, the leader keeps how far each clause and balance was counted
  (`CheckProgress`, in `UnfinishedChecks`), under the append's key. Those are facts about committed events, so they stay true
  whoever leads. They are taken over only for the same question, and not from an index that has been replaced.
- **One question can be split.** The first attempt asks about the whole log, as before. Its resend asks about a quarter
  of the stretch that failed, and doubles that after each success (`RunningCount`). No clock is needed for this.
- **A crowd cannot push each other out.** When the table is full, newcomers wait for room. The eldest always has it.
- **One walk keeps half a core until it ends** (`LongWalks`). That also drains a crowd of costly reads.

| Option that lost | Why |
|---|---|
| Walks in their order of arrival | Each begins near its deadline. |
| The walk runs on after its deadline, and a resend joins it | It holds the whole request and its charge, so the resend of a large one may find no room. Those that nobody resends hold threads. |

What is not kept is the work that follows a request's size and not the log's: decoding it, and one look-up for each name
in a clause. A timeout must still be long enough for that.

## Test

`ExpensiveQueryTest.aCrowdOfConditionsThatEachOutlastTheirDeadlineAllSettleAndAreCountedExactly` resends to a real node.
`CheckProgressTest` holds clauses, limits and rules to exact counts across many attempts, `UnfinishedChecksTest` has the rules
for room, and `LongWalksTest` the turns.

The case of 24 appends above now settles. The independent check was run only while the machine's load was 100 to 260 on
32 cores, and with this fix alone it did not pass. It allows 60 s after its load for every call to settle:

| Schedule | Not settled | |
|---|--:|---|
| C3, three voters | 0 | Two appends were answered over a second late. |
| X2, three voters | 192, and 27 in a second run | The first run also did not heal within 90 s. |
| X2, five voters | 107, and 0 in a second run | Some appends were answered over a second late in both. |

Nothing stood still there, but the backlog from the outages drained at only two to five appends a second. That was
[a bug of its own](rare-type-walk-searches-for-each-match.md), in the index.

With both fixes, C3 and X2 passed with three voters, X2 with a seed that had left 148 unsettled. A second run of X2, on cores
that it shared with builds, settled every call too, but failed since a wiped voter was still copying the log after 90 s.
C3 on those cores settled every call, and answered one a second late. X2 was not run again with five voters.

## Cost

Up to 1/64 of the leader's heap, and one request's queries beyond that. Beside the preferred walk the others get half of
what they did. A Conflict that was found in stretches may name an older event than the newest that breaks the clause.

## Review

No way was found to get a wrong count from saved progress. `CheckProgressTest.whateverWasSavedTheAnswerIsThatOfACountFromNothing`
passes one key's progress between 3,000 attempts with different clauses and limits, under changing rules, and holds each answer
against a count from nothing. It fails if the question is not compared. By reading: another token gets only true counts of its
own questions, the index holds nothing that can be truncated, a rebuilt or copied index has a new generation, and a new history
has a new table.
