# The Python and TypeScript clients kept returning to a home that answered no read

## How it showed

A review. A follower whose disk is full or hangs stays ready and names its leader, but its reads wait. TypeScript left it only after 2 s. Both clients went back after
5 to 10 s, for as long as the fault lasted. While all calls went to the leader this could not last, since such a leader hands over.

## Fix

TypeScript's first attempt at a read gets 1 s. A node that has left a read waiting is passed over for 30 s, or until an election. In Python that goes for appends too.

Not built: a node that refuses reads while its disk is stalled. That would spare the one second in 30, and serve HTTP callers too.

## Test

`test_a_home_that_says_it_is_well_but_answers_no_call_is_seldom_tried` (11 s lost in 55 calls before, at most 2 now), and the last test of `homes.test.ts`. Both failed before.

## Cost

A TypeScript read that needs between 1 and 2 s now takes a second attempt.
