# A misread setting started a node on another folder

**What happened.** `data = /big  # the big disk`, quotes, `~`, a carriage return in a variable, or an empty `KESTREL_DATA` each gave
a new, empty folder with that literal name, perhaps in a container's own layer.

**Options.**

| | Why not, or why |
|---|---|
| Interpret them: strip the comment and the quotes, expand `~` | A node that already runs with such a line has its data under the literal name. The upgrade would move it silently to an empty folder, which is the same bug. |
| Take an empty variable for an absent one | A failed expansion of `KESTREL_TOKENS` or `KESTREL_ARCHIVE` would give an open node, or none with a backup. |
| Refuse, and name the source and the cause | Chosen. |

**Fix.** `Misreading` lists the spellings. They apply to every setting from a file or a variable, and those that a shell can
leave behind apply to every path on any command line. Looking for the kind found four more: a setting given twice, a backslash,
which `Properties` drops, `$HOME`, and a trailing separator. A byte order mark is skipped.

**Tests.** `NodeOptionsTest`, from `aSettingThatWouldBeTakenForAnotherFolderIsRefusedWithItsCause` on.
