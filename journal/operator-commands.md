# Operator commands

The problem: answer questions about 1,500 switches without waking all of them, and without adding work to a switch that
nobody is asking. The alternatives below were rejected by reasoning; none was built or measured.

| decision | rejected | why |
|---|---|---|
| A trace swaps the switch's network for a recorder and runs the real forwarding functions | a pure function that predicts the decision | the prediction would be a second copy of redirection, detours and the election, and would drift |
| A trace lets echo requests leave | restoring the tunnel's state afterwards | the forwarding code marks an echo as outstanding; a suppressed request would count as a miss |
| Metrics are exported by `evpn web` from each node's status | a Prometheus registry in each node | Prometheus cannot scrape a Unix socket, and a registry costs memory in 1,500 processes |
| Convergence histograms cover the fabric, without a node label | one histogram per switch | 13 series each, twice per switch, is 39,000 series at full size |
| An IP search scans the table in slices | an index by IP on the reflector | the index would cost memory and a write per move, for a rare query |
| A capture is polled, under a 2 s lease | a stream | a switch needs no goroutine or timer, and a killed reader cleans up by itself |
| Pages are rendered in the browser from JSON | `html/template` | every switch links the same binary and would run its package init |
| pcap is written directly | gopacket's `pcapgo` | the same: it imports gopacket's layer tables. It is the test's oracle instead |

What went wrong:

- `promtool check metrics` rejected the rack process's gauges, whose status keys end in `_count`. The exporter renames them.
- In the first screenshot of the report, an outage and a broadcast gap of the same length hid each other. Each series now has its own point size.

Single measurements on a shared host, none on the reference fabric:

- 40 switches and 200,000 VMs: `locate` by IP 52 ms, a broadcast `trace` 42 ms, `duplicates` 73 ms, the slowest `show` 85 ms, a scrape 49 ms.
- The live page with 4,524 mock elements in headless Chromium: 99 ms to build, 18 ms to refresh.

## At full size and under the checker

Nothing had run under load: `lab up` has none, and `lab run` accepted no commands. `lab run --during` now serves the
supervisor's socket and records manual kills as faults. A scenario action `restart` was rejected, because it would test a
second implementation instead of the command that operators use.

Two runs of the reference load without faults, the slowest of two and of three invocations:

| | first run | after filtering racks on the node, and buffering tables |
|---|---|---|
| `show es --rack 1` | 219 ms | 56 ms |
| `show es` | 633 ms | 186 ms |
| `show routes` | 592 ms | 297 ms |
| `show peers` | 624 ms | 439 ms |
| `locate --all`, which neither change affects | 416 ms | 503 ms |

The two changes were not measured apart, and the last row shows the noise.

- **A wrong guess.** The first run had 64 false detections at 8.2 s, about when `show es` ran, and I blamed its 1 MB
  response. The second run began with 10 s without commands, and had 57, of which the 20 recorded examples are at 5.3 s. The
  cause is unknown and is not a command; steal time was 0.07 to 0.39 s per half second around it.
- The first run took 90 s to start, and the second 56 s.
- One paused node made every fabric-wide command take its whole 3 s timeout. Lowering that would fail table scans on a
  slow machine, so the shorter limit applies only once most nodes have answered.
- Two labs that started together both failed with "no free ports": each took the block that the other needed next, to the
  end of the range. The search now holds a lock.
- Removing and restoring 4 links and a reflector with `config apply` on 16 switches lost none of 57,073 unicast packets.
  The checker counts those sessions and links as 30 false detections, since no fault explains them.

## The time of each command at e771d40e

Measured on one 32-core AMD EPYC VM that also runs the reference fabric (1,500 switches, 1.8 million addresses) at 400 moves/s,
with `evpn lab run SCENARIO --during scripts/time-commands`. `SCENARIO` is `scenarios/bilvane.yaml` without its faults.

| command | slowest of three |
|---|---|
| `locate` by MAC, by IP, and with `--all` | 205, 265, 503 ms |
| `show status`, `peers`, `bfd`, `duplicates`, which ask every switch | 325, 439, 401, 320 ms |
| `show es`, `mac`, `vni`, `routes`, `links` | 186, 158, 340, 297, 189 ms |
| `show es`, `df`, `mac` for a rack of 20,000 VMs | 56, 375, 86 ms |
| `trace` of a unicast, and of a broadcast in the largest tenant segment | 155, 232 ms |
| `drain` of a switch, with its 500 ms wait, but without asking the other switches (one run) | 694 ms |
| `restart` of 8 switches, likewise (one run) | 2.7 s |

While the read-only commands ran back to back, each second's slowest move took 90 to 172 ms, against 83 to 126 ms in the
last 24 s without any. No promise was violated. The host also stalled once before the first command, with a 416 ms move and false detections.

On 150 switches and 8 reflectors, `restart --all --parallel 16` took 37 s. Without moves it lost none of 371,451 unicast
packets, and at 100 moves/s it violated no promise.
