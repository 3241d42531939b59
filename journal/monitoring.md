# Metrics and the console

The commit path has about a microsecond an event to spare, and a read replica has 200 MiB. Watching must fit in both. The
options were weighed by argument, not by measurement.

**Count in the node, and describe at the scrape.** A Micrometer timer on every append would read the clock twice and update
shared buckets. Instead a call adds to one `LongAdder`, and about a thousand calls a second are timed. A fixed one in 64
would leave a quiet node's plots empty, so the stride follows the load, and each sample counts as often as the stride, which
keeps quiet seconds from outweighing busy ones. The counts go into the node's status. `/metrics`, the console and
`status --json` all read that, so they cannot disagree, and Micrometer is loaded only at the first scrape.

**The node asks the other members, not the browser.** Appends go to the leader, so a follower's own figures would make a
blank console. A page that asked every node would need cross-origin rules, and a route to and a trusted certificate for each.

**The live tail polls.** A subscription to everything is 200,000 events a second on a big day. Asking for the newest 25 twice
a second costs the same whatever the load, and a person can read no more.

**No framework and no build.** The page is eight small modules. Text becomes DOM nodes through one helper, and the content
policy forbids inline scripts and turning strings into markup, so a hostile event would have to beat both.
