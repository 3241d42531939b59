# A restore among imported events issued tickets twice

**Found** by an independent check of the runbooks, on real processes. After an export, an import and `restore --through`, tickets were
in the log while their messages were open again.

**Cause.** A leader commits an append and its acknowledgement in one batch, and a restore never splits a batch. But an export did not say
where batches ended, and the import cut at 64 KiB. A follow-up's events could be parted from its end in the same way.

**Fix.** The export marks a batch's lines as `joined`, from its first event to its last such record. The import gives them a batch of their
own. A run that breaks off among them saves none of them, so the hash still does not depend on the runs.

Equal timestamps would have needed no new field. But other stores' timestamps may be whole days, and the cut would depend on the next line.

**Test.** `JoinedLinesTest`.

**Cost.** 14 bytes on such a line, and imported batches as large as the source's. Lines that are joined beyond 24 MiB are parted.
