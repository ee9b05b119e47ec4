# An incident on real machines

Question: can an operator find a dead machine, retire it, replace it and upgrade the rest with only `docs/incidents.md`, under load?

The lab's checker needs a lab, whose set of nodes is fixed. So two small programs observe a deployed fabric from outside. `incident/guest.go` runs in a
network namespace on each machine, and reports gaps and duplicates in numbered unicasts and broadcasts. `incident/mover.go` migrates 500 managed VMs through
the admin API, asks every switch one second later, and every node at the end. They would miss a loop that delivers nothing twice, and a stale location that lasts less than a second.

The last section describes the machines and the load. They had no systemd, so each node ran under `setpriv` with the user and capabilities of its rendered unit.
The model that wrote the page also followed it.

| | first run | second run | third run |
|---|---|---|---|
| builds | 7b1e6a5 to 2bbcc11, before the new recovery | dade799 to f9e0534, which differ only in docs and version | d7e8de1 to 914d3ed, an hour of changes apart |
| guests | `--tap` | `--interface`, on a veth | `--interface` |
| longest gap when the machine died | 182 ms | 202 ms | 101 ms |
| `retire`, `config apply`, `restart --all` | 8.8, 4.4, 24.2 s | 9.5, 4.2, 23.9 s | 8.8, 4.7, 33.5 s |
| gaps during `retire`, `apply`, and restarts of reflectors and switches | 0 | 0 | 0 |
| longest gap during restarts of rack processes | 1,115 ms | 351 ms | 428 ms |
| duplicates | 0 of 2.03 million | 0 of 2.03 million | 0 of 1.46 million |
| moves; answers checked | 5,828; 76,803 | 5,710; 75,200 | 3,798; 53,860 |
| answers without the record, from the new switch before its admission | 48 | 43 | 119 |
| the same, from a switch that had just restarted and was still drained | 61 | 16, all within 0.2 s of its start | 14, all within 0.2 s of its start |
| mismatches at the end | 0 | 0 | 0 |
| VMs that their rack no longer had | 1 | 0 | 0 |
| `config diff` with a site cut off | 4.0 s | 1.7 s | 1.5 s |

What the first run found:

- **A restart cut off a response.** A detach arrived 3 ms before its rack process stopped. It took effect, but the client saw an error, and the VM was in no rack.
  A node now finishes its requests, for up to 1 s, before its loop stops.
- **`config diff` waited the whole timeout** for unreachable nodes, as a change does. It now uses the short one.
- **A trace from an unreachable rack** said only that the rack had no link. It now names the process that did not answer.
- **A `--tap` guest lost up to 1.1 s** although its rack was back in 0.2 s. Only the restarted senders had such gaps, and lost few datagrams in them. Closing the device drops
  the carrier, so the likely cause is that the guest flushes its ARP cache, loses the first request, and repeats it after 1 s. In a rehearsal on one machine with both kinds of guest,
  all 20 gaps over 400 ms were from `--tap` senders. A guest behind `--interface`, as under QEMU, keeps its carrier. Passing the descriptors across `exec` should remove the difference; it is not built.

A rack process cannot be drained, so its restart is an outage for its VMs in every run.

The third run was needed because the second had not changed any code in its upgrade, and the session protocol has changed since. A rehearsal from f9e0534 showed what
`restart --all` does with incompatible builds: the first reflector did not catch up, and the command stopped there, with the other 29 nodes serving.

In the third run one attach got EOF from a rack process that was restarting, and succeeded when it was repeated in another rack. The machines had no udev, so `/dev/net/tun` was for root only,
which the deployment page now mentions.

## The machines, and the third run

The steps of `docs/incidents.md` at d7e8de1, on 12 machines with 2 cores each (AMD EPYC VMs, in three sites 20 to 60 ms apart, over tunnels whose speed varies), with 6 reflectors, 12 switches,
24 racks and 12,500 VMs. One machine was destroyed, and a 13th replaced it. The load was 40 migrations a second, and 12 real guests that each sent 50 unicasts a second to
every other and 50 broadcasts, with the programs in `incident/`. One run, without systemd and without the lab's checker:

| step | time | longest gap in a flow |
|---|---|---|
| the machine dies | | 101 ms |
| `show status` | 1.0 s | |
| `retire` of a reflector, a switch and two racks | 8.8 s | none |
| `config apply` with the replacements | 4.7 s | none |
| `restart --all` of 30 nodes to another build | 33 s | none for reflectors and switches; 428 ms for rack processes |

None of 1.5 million datagrams arrived twice. One second after each of 3,798 moves, every switch that answered had the new location, except those that had just started or were not admitted yet.
With one site cut off, ten queries took 0.2 to 1.0 s, and `config diff` 1.5 s (slowest of three).
