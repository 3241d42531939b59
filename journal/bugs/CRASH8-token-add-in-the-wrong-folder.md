# `token add` in the wrong folder locked everyone out

**Found by** an independent check of the runbooks (`runbook-token-add-drops-every-other-token`).

**How it showed.** It began a new file, and said to copy that to every node. `certs` made a second authority.

**Cause.** Both have a relative default, and took a missing file for an empty one.

**Fix.** `token add` refuses a missing file at the default path, and warns when it begins one elsewhere. `certs` refuses
to begin the default folder beside a `ca.pem`, and says whenever it makes an authority.

**Test.** `WrongFolderTest` failed without the fix.

**Cost.** A first token with no `certs` needs `--tokens`.
