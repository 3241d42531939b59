# Two nodes that were never ready

Found by independent checks of small replicas and of installation, on real processes.

**A small replica that lagged filled its disk, and dropped nothing.** It counted an archived segment only once its own log had reached the
end of that, and the disk was full before. With a full disk, it now reads the archived segment up to its own last entry, and compares there.
Doing so always would double what a catch-up fetches. The test is `OldLogArchiveTest`.

**A node with an emoji in its path rebuilt its index for ever.** RocksDB gets paths through JNI, whose modified UTF-8 spells a character
beyond U+FFFF otherwise than the file system. No string gives the right bytes. So a node, an import, a restore, a promotion and `verify` refuse
such a path, and advise a symbolic link. A link of our own in the temporary folder could be cleaned away under a running node. The test is
`EmojiPathTest`.
