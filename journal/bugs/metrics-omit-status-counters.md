# metrics_omit_status_counters

- **Promise:** O32.
- **Trigger:** A scrape of `evpn web` on a healthy fabric.
- **Expected:** Every number and counter of `show status --node`.
- **Got:** No series for `sockets` (such as `send_errors`), `tls` (`handshakes`, `failures`) and a reflector's `standard` (such as `malformed_updates`).
- **Runs:** 3 of 3.
- **Control:** passes 2 of 2. Only the group `counters` is compared.
- **Cause:** internal/ops/web/metrics.go, `addStatus`, descends only into `counters` and `drops`, and exports only the overflows of `Sockets`.
- **Suggested fix:** Flatten every nested group of the status.
- **Same mistake:** Any other nested group.

## Fix

The exporter descends into every group of the detail, and exports `sockets`, `tls` and `goroutines`. Cost: about 14 more series per node.

Found by an independent tester (a model). `test/bugs/operator/metrics_omit_status_counters.py` shows it.
