# Files and times were refused as the usual tools write them

A byte order mark spoilt a token, the first line of a tokens file and a request's body. The Python client sent a token
with its line's end, which gRPC refused, and the call timed out. The import took none of the times that PostgreSQL,
Python or `date` print, and blamed UTF-16 on binary data.

**Text** is strict UTF-8, less a mark (`TextFiles`). UTF-16 is refused by name, and not read: guessing an encoding could
change a tag. The tokens file is still read a byte to a character, so that a stray byte cannot prevent a revocation. A
running node whose file is saved as UTF-16 drops its tokens and says why, since keeping them could keep a revoked one.

**Times** in an import, an option and a request all go through the JDK's formatters (`Times`). One with no offset is
refused, and so is a zone's abbreviation, since CST is three zones. Our own short cut for the usual form is deleted.
That costs 12 to 21% more processor time, in alternate imports of three million events on three cores of a busy host:

| Build | Processor time, s | Wall time, s |
|---|---|---|
| With the short cut | 31.4, 29.2, 35.9 | 14.9, 12.3, 17.1 |
| With the JDK alone | 35.2, 35.4, 40.2 | 14.8, 15.0, 16.4 |

The builds also differed by other work. We accepted the cost because lines are parsed on every core. If it ever limits an
import, try a library such as ITU before the formatters.

**Tests:** `SavedFilesTest`, `TimesTest`, and Python's `test_surroundings.py`.
