# A restore undoes changes that the racks know

Found by a tester (a model): after a restore, a subnet that was added since the backup was not routed, and deleted VMs were back when `deploy ready --settled` returned.

Causes: racks returned no subnet. And the command counted a node once it had been ready: a rack process that had not yet noticed the loss of its switches was, and then had deletions to repeat.
That showed in 4 of 8 runs, each with `announcements_pending` at that rack process.

Fix: [the rack returns the subnet](../lost-networks.md), and a command that has had to wait asks every node once more. Requiring all at one instant would never end in a busy fabric.
12 of 12 runs pass. The deleted VMs are still listed for about 2 s before that.

Tests: `networks/restore_undoes_later_changes`, `operator.TestReadinessCoversWorkThatAnotherNodesStartCauses`.
