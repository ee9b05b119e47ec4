# A restarted VM regains an IPv6 address that has failed over to a third party's host

Found by an independent tester (a model).

- **Promise:** H16, H17. docs/hosts.md says that the first neighbor discovery frame of a host behind a third-party switch withdraws the IP. Its limits cover only a host that sends nothing.
- **Trigger:** No fault. A managed VM with an IPv6 service address is detached. A host behind FRR takes the address, with DAD and an unsolicited advertisement. The VM is attached again without it.
- **Expected:** Solicitations are still flooded, and the host answers.
- **Got:** Switches answer 15 of 15 solicitations in 15 s with the VM's MAC. By the code, that lasts until the binding ages out.
  A randomized run showed the same after a VM had migrated to FRR, lost the address to another host there, and returned.
- **Runs:** 3 of 3 fail. `--control`, which detaches the VM after the announcement, passes.
- **Cause:** `SnoopThirdParty` (internal/edge/learning/verify.go) withdraws a binding only while its MAC is in one of the switch's racks. So the binding stays live, and takes effect again with the MAC.
  `searchOwner` withdraws no IPv6 binding, and a third party's host gets none that would replace it.
- **0e3c786:** fails too.

Tests: `test/bugs/gateway/restarted_vm_regains_third_party_ip.py`.

## Fix

- A binding whose MAC is in none of the fabric's own racks has no responsible switch. So each switch that gets a third party's claim of the IP withdraws it (`SnoopThirdParty`).
- No switch may get that claim. So `searchOwner` also withdraws an IPv6 binding whose owner misses two probes, if the VM can still be probed at an IPv4 or link-local address.

Cost: each switch that gets the claim may write one tombstone. Solicitations for a paused VM are flooded until it has answered one.
A link-local address, or the only address of a VM, is still not withdrawn by a search.

`TestThirdPartyClaimWithdrawsBindingOfAbsentMAC` and `TestSearchWithdrawsIPv6UnlessItIsTheLastProbeTarget` fail without the fix.
