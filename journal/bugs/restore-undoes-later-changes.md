# A restore undoes changes that the racks know (half fixed)

Found by a tester (a model): after a restore, a subnet that was added since the backup was not routed, and deleted VMs were back when the fabric was settled.

The subnet is fixed: [the rack returns it](../lost-networks.md). The VMs are documented, and end with the rack's repeated deletion or `address_timeout`; they were still there at the settled moment in 2 of 7 runs, and why it varies is not traced. `networks/restore_undoes_later_changes` stays an intermittent expected failure for that.
