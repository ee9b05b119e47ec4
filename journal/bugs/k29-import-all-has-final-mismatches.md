# K29: final mismatches with `import: all` and 90,000 tenant segments

Found by [a scaling run](../scaling-dimensions.md). `evpn lab run scenarios/load/import-all.yaml` shows it on 8 cores.

**Cause:** every mismatch that was read is a next hop, and none an address. The lab's own checkpoint scanned all tenant segments in one call on the event loop.
That failed BFD sessions, and the checkpoints of the other switches then lacked those next hops.

**Fix, in part:** a checkpoint scans 16,384 tenant segments per call. Test: `TestCheckpointInPartsEqualsTheWhole`.

| switches on 8 cores | `final_mismatches` before | after |
|---|---|---|
| 12 | 137, 185 | 6, 0 |
| 40 | 828, 814 | 19 |

The runs still had up to 1,000 false detections, from other work that was linear in the tenant segments. [Most of that is now sliced](../longest-steps.md).
