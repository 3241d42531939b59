# S4. Revocations undid each other, and padding hid arguments from the audit log

## How it showed

Six `token revoke` commands ran at once and all exited with 0, yet the file still granted `admin` to some of the six. By
reading: an admin could begin a body with spaces, and the audit log then showed none of its arguments. And `token add`
exited with 0 though its secret had not been printed.

## Cause

Each command read the file and replaced it, with no lock. The audit log kept the first 500 characters of the arguments.
Nothing checked the output.

## Fix

An edit holds a lock on a sibling file from its read to its rename, and checks the name under that lock. The draft is
synced through the channel that wrote it, and a new folder is synced into its parent. If the secret cannot be printed,
`token add` takes the token out again and fails.

The audit log gets all of the arguments. It shortens only runs of spaces, strings that are longer than any legal name,
and repeated entries of a list over gRPC.

## Test

`TokenCommandTest`, `AuditLogTest.noPaddingHidesAnAdminsArguments` and `RequestTest`.

`TokensOnDiskTest` cuts the power after a revocation, and records the syncs of a new folder. Its first test fails
without the draft's sync, and its second without the folder's. That the draft is synced through the same channel shows
in no test: it matters only if the kernel forgets a failed write between a close and an open.

## Cost

A file `.tokens.lock` stays beside the tokens. A line of the audit log can be as long as the rule that it sets.

## Review

By reading, no way round the fix was found.
