# Clients failed in other people's projects

**Tracing ended a Python subscription at its first move.** OpenTelemetry's interceptor returns a generator in place of
the call, and that has no `cancel`. The reading thread now closes it, and gives the stream's place back only then. A
generator cannot be closed while it waits, so one on a silent node lasts until the node speaks or the keepalive fails. The
asyncio client was not affected. Test: `test_surroundings.py`, with the real instrumentation.

**npm could not install the TypeScript client from git or a fresh clone.** It reads only a repository's root, and builds
only by `prepare`. So the root has a second `package.json`, which a test keeps equal to the client's. We did not rely on
`#path:` in the URL, since people type the plain one. Committing `dist/` would put generated code into every change.

`ClientInstallTest` types each guide's commands in an empty project, deletes the clone, and makes the README's sale. Maven
gets a repository of its own there. `ReleaseTest` does the same for the release's archive.
