# Axon's metadata lost its entries with a null value

**Found by** reading the guide, which admitted it. Kestrel's metadata has no nulls, so they were left out.

**Fix.** `axon:nulls` lists their names. **Test.** `EngineTest.metadataWithANullValueComesBack`, seen to fail before.

**Cost.** One more entry on such events. An application on `d09e3105` sees it as ordinary metadata.
