# Catching up on spare cores

`spare-cores.patch` runs a node at Linux's idle priority from its start until it is first ready, unless it stops gaining on the
log. It needs root or `ulimit -e 20`, and works only among processes of one session or control group.

Buyers then hardly notice a returning voter on their machine, but on full cores that voter stays away several times as long.
The figures are in [catching-up.md](../../catching-up.md#on-one-machine). Before trying it again, make it give way only once it
knows that commits go on without it, and judge it by the time until it is ready.
