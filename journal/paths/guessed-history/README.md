# A client says when its history is a guess

With `guessed-history.patch`, a Java client that was given no `history` marks each append that has an `after` which it did not hand out
itself. After a restore, the node judges such an append as one that names no history. The Python and TypeScript clients are not changed.
[The bug's file](../../bugs/new-client-takes-a-lost-position.md#the-attempt) says what it mended, what it broke, and why it was not kept.
