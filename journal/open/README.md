# Open scenarios

`go test ./test/bugs -bugs -run TestScenarios` runs each file here under 30 timing streams. `test/bugs/EXPECTED_FAILURES.tsv` lists those that fail, with their counters. The others are repaired, and must pass.

| scenario | cause |
|---|---|
| `heal-of-20-ms-with-an-empty-disk` | a reflector [asked no suspended one](../flapping-reflectors.md) for its table |
| `empty-import-compared-with-recovering-reflector` | joins wait for an absent reflector, after the others have [lost their tables](../bugs/k08-recovery-skips-source-after-brief-heal.md) |
| `recovery-waits-for-suspended-reflector` | rounds [took two distant suspensions for flapping](../bugs/recovery-waits-for-suspended-reflector.md) |
| `join-waits-for-lossy-side` | a join waits for [each side of a partition](../bugs/join-in-mesh-partition-uses-old-location.md) of the mesh |
| `discarded-disk-serves-before-the-rack-announces` | joins wait for the [verdicts on an old disk](../collection-evidence.md#what-remains) |
| `denial-precedes-route-of-moved-address` | [old records without evidence](../collection-evidence.md#what-remains) |
| `timeout-arrives-after-rack-returns`, `deleted-address-returns-at-restarted-switch`, `reflector-serves-without-copy-of-restarted-peer` | [starting switches, and a denial of a moved VM](../asked-racks-and-dropped-copies.md) |
| `siblings-restart-in-control-partition`, `split-rack-announces-on-one-link` | a split rack [announced on one link](../bugs/split-rack-announces-on-one-link.md) |
| `reconnection-at-long-round-trip`, `last-known-path-with-slow-reflectors`, `rack-prefers-slow-switch-without-path`, `failover-at-long-round-trip`, `sparse-broadcasts-under-random-loss`, `creations-beyond-the-burst-rate`, `move-over-slow-lossy-sessions`, `stays-shorter-than-link-round-trip` | [missed deadlines](../bugs/open-forwarding-deadlines.md), K49 to K60 |
| `burst-on-crowded-host-is-deferred`, `withdrawal-waits-for-run-queue` | a long run queue; each file's comment has the cause |
| any other | [wrong answers of random seeds](../bugs/untraced-wrong-answers.md) |
