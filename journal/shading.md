# Shading, records and Spring Boot

Under Spring Boot 3.5 the client failed with `NoClassDefFoundError`. Boot's dependency management lowers Netty to 4.1, and the client needs 4.2.
The JUnit node has the same trouble, with more libraries, and it printed 93 lines of JRaft's log.

## Where to shade

| Option | Outcome |
|---|---|
| Make the client work on Netty 4.1 too | It leaves protobuf, whose generated code refuses an older runtime. |
| Shade `kestrel-client` itself when it is packaged | The best name, but the tests run before that phase and install nothing, so none would see the jar that users get. The release would carry Netty twice. |
| A second artifact, shaded before the tests | Chosen. Maven hands a module's jar to later modules as soon as there is one. |

The shaded modules mark their libraries optional, because a dependency-reduced POM has no effect inside one build. Views and Axon leave the choice of client to the application;
otherwise it would get both. The launcher's build reaches none of the new modules. The two test applications have Spring Boot's parent, which Maven fetches merely to read them,
so they are listed in a profile that is off when tests are skipped.

The JUnit node is shaded the same way, together with SLF4J. That is what silences it: a library cannot set a level in its user's logging, but it can in a private copy.
JRaft keeps its package. Relocating it failed at once, because it builds class names from a binary descriptor.
The test of the jar's contents proved its use within minutes, when the node gained an S3 library.

On three cores the client's module takes 5 to 9 s to build and the node's 30 to 40 s, and the jars have 13 and 25 MB. The launcher's build, from an empty Maven repository,
fetched neither Spring nor the shade plugin; it gained two of Jackson's modules, of 176 KB together. By hand, the guide's application also ran as an executable jar on Java 17,
without Actuator, on both Boots and against three secured nodes.

## Subscriptions

- **A slow `forEach`** held the event loop. It now runs on a shared pool. The benchmarks' subscribers ask for the loop, so they measure what they did before.
- **Beyond the head.** A node cannot refuse that, since it may merely lag. So a client that has not seen the position itself makes a fresh read, and compares.
  Only a read that began after the subscription counts. A warning alone was the alternative, but such a subscription skips events.
  The first version checked after each delivery, and passed against the fake node. A real one delivers nothing until it has reached the position, and the fake now does the same.
- **A dead address** does not end a subscription, since an outage looks the same, and views must outlast one.

## Positions in facts

A decision in a group sees the events of earlier members, which have no position or time yet. Guessing them would be wrong whenever another client appends in between.
So a decision with such a fact ends the group and begins the next. Other facts pay one more field in a reading.

## Records

Jackson is private in the shaded jar, so it cannot see the application's annotations. Sharing only the annotations' jar would bring the clash back, as Boot pins an older one.
Ignoring a `JsonIgnore` would put a secret in the log for good, so Jackson's annotations are refused unless the application gives its own mapper.

Turning Jackson's getters off, to keep a method like `isFree()` out of the data, wrote every record as `{}`. A naming strategy does it instead.

## One starter for two Boots

Boot 4 moved health to other packages in another jar, so the starter compiles against both and has two small adapters. Nothing else that it uses differs.
