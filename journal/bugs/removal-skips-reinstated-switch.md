# A removal does not wait for a switch whose retirement was undone

Found by a tester (a model). A site is cut off and looks dead, so the operator retires its switch and rack process. The operator then restores their entries and applies them with `--skip-unreachable`, which is the documented undo.
`remove-subnet` succeeds while the site is still cut off, and 20 of 20 datagrams of the VNI's next tenant there reach the former network.
Without the retirement the call fails, and names the switch. In 0.4 the call succeeded too, but the checks of senders dropped all 20.

Cause: `removalTracker.listSwitches` adds a reported switch only if it has no attachment record. The retirement has left removed attachments, which only the switch itself replaces.
So it is omitted, although each reflector has it in its configuration and reports it as unanswered.

Not fixed.

Test: `isolation/removal_skips_reinstated_switch`.
