# Names with several addresses, and addresses that change

## The problem

Trying the store as an operator would showed that [a name's bad first address hid its others](bugs/bad-first-address-hides-the-others.md), and that
[a voter at a new address stayed out for 25 s](bugs/moved-voter-stays-out.md). Both are everyday in Kubernetes. An address can be bad in many ways: off,
refusing, frozen, another program, a wrong certificate, a node that is not ready, or another member.

## What was chosen

| Who | Several addresses | A changed address |
|---|---|---|
| Java client, command line | `ConnectRace` starts an attempt every 250 ms, and the first to send HTTP/2 settings wins. A node that is not ready makes the next connection begin at the next address. | A second connection looks the name up past the JVM's cache. TCP gets 5 s. |
| Python | A given name is looked up, and `HostChoice` keeps to one host until that is not ready. A member's own name is left to gRPC's `round_robin`. | It may ask again after 1 s, and TCP gets 5 s. |
| TypeScript | While a name leads to no ready node, each of its hosts is a node of its own. | Such a name gets a new channel, at most every 5 s. |
| Peers | `HostChoice` takes an address that has not failed, or else the one that failed longest ago. | The JVM's cache lasts 1 s. While look-ups fail, the last answer serves. |

A peer that goes by another address than the one that was called may have been given the old host of the node that was meant. That connection stays
healthy, so its name is looked up each second, and it is closed once the name leads elsewhere.
If that peer is known as another voter, the connection is refused at once, since it [counted twice](bugs/one-voter-answers-for-two.md).

Every client also asks each host of a given name before its first call, since [they may be of two clusters](bugs/one-name-lists-two-clusters.md).

## Options that lost

- **A shorter timeout for TCP alone** passes over only a machine that is off.
- **Racing peers' connections too.** The end of a control connection is taken for a sign of its process's death, so a loser that had already introduced itself
  could start an election. One at a time costs the 2 s of the silence limit, once.
- **Setting the JVM's cache from the Java client** would change it for the whole application, and has no effect after its first look-up.
- **Netty's DNS resolver** passes by the application's own resolver and `nsswitch.conf`, and adds two libraries to the client. Instead `HostName` varies
  the case of the name's letters: the JVM caches by spelling, and name services ignore case.
- **`round_robin` from the start in TypeScript.** grpc-js never cancels a TCP attempt, so one dead address would keep a finished process alive until the kernel gives up. A host is now tried with a plain socket first, for the same reason.

## Wrong guesses

That `round_robin` alone reaches the ready node. Against stand-ins that listed no members, Python's status went to the ready one and its append to the other,
in step, for a minute. Real nodes list their own addresses, to which the client then goes. So it showed only where those could not be reached, and both clients now dial a host, not the name.

That every resolver ignores case. The JDK's `jdk.net.hosts.file` does not, and the first test of a moved name failed on it. With such a resolver the Java client
is as slow to follow as its JVM's cache.
