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
