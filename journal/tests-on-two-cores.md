# The README's commands on two cores

Both commands ran from a fresh clone, as `nobody`, with empty caches, on two CPUs that other work disturbed at times.

| attempt | result |
|---|---|
| `go test -race -timeout 30m ./...` at c9e8d5e3 | failed after 36 minutes. `internal/lab/sim` took 1,766 s of its 1,800, and ran beside the end-to-end tests, of which one failed |
| `go test -race -p 1 -timeout 60m ./...` at 88d8696e | passed in 41 minutes: `internal/lab/sim` 1,194 s, `test` 521 s. `go run ./cmd/evpn lab run` passed in both attempts |

`TestPoisonRecordIsQuarantined` counted one final broadcast that came from a sibling of the designated forwarder. Its moves took up to 107 ms in a fabric of four switches, so processes waited for a CPU for longer than the 25 ms after which a switch steers around a silent tunnel.
That cause is inferred: the history was not kept. The checker stays as it is. `go test` runs as many packages at once as there are CPUs, so the command now has `-p 1`.
