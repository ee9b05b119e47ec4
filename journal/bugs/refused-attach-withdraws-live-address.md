# A refused attach withdraws the address of the running VM

- **Promise:** B4, C16, H3.
- **Trigger:** A managed VM without `--ip` runs in rack 1. `vm attach --managed` of its MAC in rack 2 is refused by `limits.addresses_per_rack`. No fault.
- **Expected:** The call fails and changes nothing.
- **Got:** The address is withdrawn, the running VM is `superseded`, and 0 of 30 pings are answered. By the code, this lasts until the guest sends a frame.
- **Runs:** 5 of 5 at 0e3c786.
- **Control:** No attach in rack 2. Passes 3 of 3.
- **Cause:** `attachVM` undoes a refusal by a deleting detach (internal/daemon/vms.go:124). `DeleteVM` (internal/rack/vms.go:316) announces a tombstone with a wall-clock number, which bypasses the limit (internal/edge/learning/learn.go:248). Rack 1 treats the tombstone as another location (internal/rack/activity.go:98). `probeOwner` (internal/rack/probes.go:121) knows no IP, because the guest has sent no ARP since its attach.
- **Suggested fix:** Undo a refused attach with `RemoveVM`, unless a switch has accepted it. Let `probeOwner` use the IPs that the switch knows.
- **Other places:** By reading: the rollback after a failed save (internal/daemon/vms.go:212), and a detach of a VM in state `refused`.

## Fix

Found by an independent tester (a model).

An attach asks the switches before it announces anything (`checkAdmission`), so one switch cannot advertise what its sibling refuses. A later refusal removes the VM without a withdrawal.
A migration still announces first, because its guest is in no rack meanwhile, and its rollback has a higher number.

Cost: an attach announces one round trip of the link later, or up to 500 ms later while a switch is silent and its link not yet down.

Tests: `test/bugs/lifecycle/refused_attach_withdraws_live_address.py`, `TestAttachThatOneSwitchRefusesAnnouncesNothing`.
