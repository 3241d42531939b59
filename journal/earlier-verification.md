# The results of the checks, as the manual gave them at `f2594d53`

[The manual](../docs/verification.md) now has the latest check alone.

[The check after format 6](check-after-format-6.md) had nine short runs of three voters, through vouches, accepted losses, a promotion, steps of the clocks and
the upgrade. None of 772,000 calls got a wrong answer, and no acknowledged append was lost.

[A wider one](check-after-the-intermittent-failures.md) had 25 runs on builds up to `d09e3105`. They covered full disks, power loss,
changes of members, the upgrade, the checkout, consumers and the three clients. None of 2.7 million calls got a wrong
answer, and no acknowledged append was lost. Three appends were answered late.

One cluster of three voters and a small replica lived through
[61 minutes of faults](check-of-the-checkout.md#the-hour), under a light load. None of 1.28
million calls got a wrong answer, and no acknowledged append was lost. 24 appends were answered late.

[On five voters in three zones](check-at-the-peak.md), offered 120,000 appends a second, three runs
acknowledged 73.7 million appends through kills, pauses, partitions and power loss. None was lost, and no answer was
wrong, but in one run some were late. Single attempts and the content of reads were checked only for a second load of
320 calls a second.

Five voters lived through [62 minutes of faults](failed-runs-again.md#the-hour-on-five-voters), with 554 power cuts.
None of 1.5 million calls got a wrong or late answer, and no acknowledged append was lost. That run still failed: its last
minute was too short to resend 14,976 appends that it had left in doubt.

The fault run passes [with all its faults](failed-runs-again.md#on-cf911f7f), on five seeds.
