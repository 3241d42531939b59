# The console showed an old error, hid characters and lost labels

**Found by** an independent check in a browser.

**How it showed.** A message that was parked again kept its earlier error. Invisible characters were not marked in data
or errors. In a narrow window the cards of `top` had no labels.

**Cause.** Parked messages were listed only when a figure changed. Only names were marked. Those cards did not use
`redraw`.

**Fix.** The list is also read every six seconds, data and errors go through `visibly`, and the cards use `redraw`.

At first that read was fresh, and failed if the leader had just died. `ConsoleTest` caught it, so the route takes
`consistency=any`, as that of rules does.

**Test.** The three tests of `ConsoleDetailsTest`, in Chromium, failed without the fix.

**Cost.** One call in six seconds for each consumer with parked messages.
