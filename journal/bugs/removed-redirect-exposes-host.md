# A removed tc filter connects a guest to the host's stack, and the VM stays `durable`

- **Promise:** H1.
- **Trigger:** Another program resets the ingress qdisc of an attached `--interface` device: `tc qdisc del dev vm1 ingress`.
- **Expected:** The rack process restores the redirection, or reports the VM `failed`.
- **Got:** 5 s later the guest cannot reach its tenant segment, and its state is `durable`. A UDP socket of the host receives 20 of its 20 broadcasts. Repeating `vm attach` succeeds and repairs nothing.
- **Runs:** 4 of 4.
- **Control:** The qdisc is unchanged. Passes 3 of 3.
- **Cause:** `CheckInterface` (internal/sys/tap/redirect.go:136-144) tests only that the interface index exists. `compareRequest` (internal/daemon/vms.go) then treats the attach as a repetition.
- **Suggested fix:** Check both filters in `CheckInterface`, and reinstall a missing one. Fail the VM if that is impossible.
- **Other places:** By reading: `evpnN` set down, its own filter removed, or an accepting filter added with a lower priority number.

## Fix

Found by an independent tester (a model).

`Device.Verify` adds both filters again and sets `evpnN` up, once a second and at each call for the VM. It fails the VM if it cannot.
That left up to a second of exposure, and a lasting one behind another program's filter. [A second redirection](../fail-closed-interfaces.md) has ended both.

Tests: `test/bugs/lifecycle/removed_redirect_exposes_host.py`, `TestRedirectionIsRepairedAndEndsWithDetach`.
