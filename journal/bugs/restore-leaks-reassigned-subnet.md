# A restore revives a subnet whose VNI has another tenant

Found by a tester (a model). A VNI went from blue to red after the backup. After the restore every node was settled, and a VM of red that migrated answered 10 of 10 pings of blue.

Cause: the later version that its first rack had stored stopped only that rack's switches.

Fix: such a switch sends the reflectors a tombstone of the revived subnet. It has the revived record's own sequence, and wins only that tie.
I first thought of the rack's version as its sequence. But a switch that merely lags sees the same report, and its tombstone could then supersede a real later record. With the same sequence it can remove only what some reflector has already replaced.

Cost: a rack can make the reflectors remove a subnet of its permitted `segments`. They log it. A VNI without a port in a running rack is still revived, and red's network is not restored: the operator repeats those calls.

Tests: `isolation/restore_leaks_reassigned_subnet`, `edge.TestSwitchRevokesSubnetThatItsRackContradicts`, `reflector.TestSwitchMayOnlyRevokeASubnet`.
