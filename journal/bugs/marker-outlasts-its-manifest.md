# A power loss while the store opens keeps a marker without its manifest

`TestStoreKeepsWhatItHasReported` found it, in 1 of 10,000 seeds. It has not been shown on a real file system; ext4 keeps the order of directory changes.

- **Showed:** the next start set the whole store aside, because `MANIFEST-000024` was missing.
- **Cause:** Pebble creates a manifest and its marker, and then syncs the directory once.
- **Fix:** the store's file layer syncs the directory before it creates a marker. That is one sync more per new manifest.
- **Test:** `TestPowerLossWhileOpeningKeepsStore`.
