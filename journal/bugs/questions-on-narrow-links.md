# Two costs of the second voter's check, on bad links (open)

**Found by** an independent check of [the leader's probes](leader-stays-whose-large-questions-hang.md). Neither loses or misjudges an append. No fix was tried, for lack of time.

**A mixed cluster.** With one follower of `d09e3105`, a leader whose large packets hang pauses large appends for 2.1 to 2.3 s, six times of six, and 1.1 s once all are upgraded. By reading, that
follower owes no answer, so the leader never finds that it reaches nobody. It waits until the other counts as silent, writes alone, and only then stalls in the log.
`upgrade-sick-leader-pauses-a-mixed-cluster` in `lab/known-bugs` shows it.

**Full links.** With 10 Mbit/s for each voter and 300 clients of 4 kB, three runs had 1, 2 and 6 new terms, where `d09e3105` had none. That release made 5,181 commits against 1,781. The build before the
probes lost leaders too. The guess is that the questions, which carry whole appends, crowd the log off the link. It was not isolated, and has no test.
