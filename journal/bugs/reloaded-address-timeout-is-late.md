# A reloaded `address_timeout` does not apply to a VM that is already silent

Found as an intermittent failure of `test/bugs/gateway/gobgp_withdraws_vm_after_session_outage.py`.

- **Promise:** C33, and the reloadable keys of docs/operations.md.
- **Trigger:** a VM has missed a probe, and `config apply` then lowers `address_timeout` from 300 s to 10 s.
- **Got:** its address stayed for another 27 to 35 s. 0e3c786 has the bug too.
- **Cause:** `ReceiveSilence` had scheduled the next probe an eighth of the old timeout ahead, and `Reconfigure` only replaced the setting.
- **Why it was intermittent:** an address's turn follows fabric time, here every 75 s, and had to fall into the 16 s between the detach and the reload.
  So simultaneous runs failed together, which was taken for an effect of load. Of 25 runs that started 3 s apart, the 5 of one interval of that period failed. With the fix, none of 25 did.
- **Same mistake:** the refresh of bindings kept its schedule and its deadline. A lower timeout applied late, and after a raise an IP still expired at the old one.
  A running `segment_hold_down` also kept its deadline: see `reloaded-hold-down-is-late.md`.
- **Fix:** a reload that changes the timeout makes the waiting probes due, and moves the deadlines of the IPs (`RescheduleAging`).
- **Cost:** one more round of probes per silent address or IP at such a reload, within the usual budgets.

Tests: `test/bugs/recovery/reloaded_address_timeout_is_late.py`, `TestReloadedTimeoutAppliesToSilentAddress`, `TestReloadedTimeoutAppliesToSilentIP`.
