# Rare, short calls never noticed a restore beside a lost machine

## How it showed

A reviewer of [the check for stray addresses](stray-address-passes-for-a-restore.md) found that every such call ended by
its deadline, and none with `OTHER_HISTORY`: in Java if calls lasted under two seconds, and in Python beside several lost
machines.

## Cause

A client believes another history only once its own voters have had time to answer. Java's finding came after the call
had ended, and was forgotten before the next. Python waited for one machine after another, and had forgotten the first's
silence by the time that the second had had its turn.

## Fix

Neither believes an old silence, which would bring the false alarm back. Java repeats a finding that was slow, without a
pause if it took over a second, until a voter of its own is back. So a fresh one is at hand. Python has nothing that runs
between calls. It asks all the machines that were silent before at once, so each gets what time the call has.

The first calls still end by their deadline, and in Python so does any that is spent on a lost machine. Until the others
have had their time, nothing tells a restore from a stray address.

## Test

`StrayAddressTest.shortAndRareCalls…` and the second case of
`test_short_calls_notice_a_restore_beside_a_machine_that_is_lost` were expected to fail, and do without the fix. The Java
test now repeats its rare call where it made two, since on busy cores one may not reach the node in time. It also
requires that the error ends when the machine returns.

## Cost

A Java client beside a restored cluster and a lost machine keeps asking for the nodes' status until it is closed, at most
once a second for each restored node. A finding can be four seconds old, where it could be three.

## A bug of the fix

A tester of the fix found that Python's blocking client raised a bare `RuntimeError` in 30 of 60 appends once the main
thread had returned. It asked the silent machines through an executor, which refuses work from then on. It now starts
plain threads. If even those cannot start, it asks in turn, so that call may overrun its timeout by up to a second for
each further silent machine. `test_calls_are_made_at_once_also_after_the_main_thread_has_returned` and
`test_calls_are_made_in_turn_if_no_thread_can_start` fail without that.
