# A rack process listens unsealed beyond loopback

A known issue of 0.4, which a tester (a model) showed on real processes. A switch with `tls` and a hand-written file had the same hole: `sealing` defaulted to off, and the check of `listen` covered only TCP peers.

0.3 kept this, because its datagrams could not be authenticated at all. Now they can, so every role beyond loopback must state `sealing`, or `insecure`.

| option | |
|---|---|
| default to `auto` with `tls` | not built. At its upgrade, a node that has a secret file would stop accepting its peers' datagrams |
| refuse `sealing: off` too | not built. `config apply` passes through it, and it is the one value that 0.4 and 0.5 both read in a rack's file, so the upgrade needs no outage |

Cost: hand-written files need one line at the upgrade. A fabric of 0.3 under `auto` stays unsealed until it has a secret, and raises its alert. Tests: `isolation/rack_listens_unsealed`, `config.TestLoadRejectsImpossibleValues`.
