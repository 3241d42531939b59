# First use, from a fresh clone

We cloned `c71b6844` with an empty home folder and empty Maven, npm and pip caches, and typed what the guides say. The
machine had Debian 12, Maven 3.8.7, Python 3.11 and Node 20, and its default `java` was 17. Everything was pinned to two
cores of a shared machine, with a fast link to the package registries. Each time is one run.
