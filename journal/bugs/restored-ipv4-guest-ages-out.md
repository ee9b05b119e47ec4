# A silent guest times out after it has restored its IPv4 address

- **Promise:** H14. A regression against 0e3c786.
- **How it showed:** An unmanaged guest without `--ip` removes its IPv4 address for longer than `address_timeout`, adds it again and sends nothing. Its address times out, although it would answer ARP.
- **Cause:** Since [the IP ages](removed-ipv4-never-times-out.md), the route has none, and a probe without an IP never reaches the guest.

## Fix

Found by an independent tester (a model); the script was written again from its report.

The rack keeps an IPv4 address that the guest has used in ARP, and puts it into each probe that has none.

A first guess was the restore from the VM file. 20 kinds of guest survived a restart and an upgrade in both builds, but that search found [an older bug](silent-guest-stays-unknown-after-rack-outage.md).

Tests: `test/bugs/lifecycle/restored_ipv4_guest_ages_out.py`, `TestProbeWithoutIPUsesGuestIPAlsoAfterRestart`.
