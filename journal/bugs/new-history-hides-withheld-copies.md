# A new history hides the only copies of a rack without a link

Found by random simulation (`dense` seed 34000305), as `lost_addresses`.

**Trigger:** every reflector loses its disk, and serves without the switches that kept running. Those return later than `tombstone_retention` after their last verification. A rack has no link meanwhile.

**Got:** the reflectors lack that rack's addresses until its link returns, although the switches have them.

**Cause:** the floor of a [new history](absent-switch-stops-collection-in-new-fabric.md) makes each returning switch withhold its old records, which only their rack can confirm.

## Fix, in part

A reflector that has flushed no switch starts no new history, because its empty table is no evidence. Test: `internal/lab/sim/testdata/new-history-without-any-switch.yaml`, the shrunk seed.

Open if it has flushed a restarted switch: `journal/open/new-history-hides-copy-of-detached-rack.yaml`, the whole seed, is wrong in 30 of 30 timing streams before and after.
`dense` seed 36000045 looks the same, and a switch then sweeps such an address. It was not shrunk.
Without that floor the deleted addresses of such a switch are served again, and a serving reflector that stopped for the rack would stop the fabric. Neither was tried.
