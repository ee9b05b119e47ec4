# A silent guest stays unknown after a long outage of its rack process

- **Promise:** H12, H14. Also at 0e3c786.
- **How it showed:** The rack process is down or paused until the address of an unmanaged guest without `--ip` has timed out. Afterwards the guest stays `pending` until it sends a frame.
- **Cause:** A tombstone has no IP, so no switch can probe the guest.

## Fix

Found by a developer (a model) while reproducing another report.

The rack completes the probe, as for [a restored IP](restored-ipv4-guest-ages-out.md), and saves that IP in `guest_ips` of the VM's file. Cost: one write per change of that IP, at most once a second.
A guest without any IPv4 address is still learned again only at its next frame.

Tests: `test/bugs/lifecycle/silent_guest_stays_unknown_after_rack_outage.py`, `TestProbeWithoutIPUsesGuestIPAlsoAfterRestart`.
