# A cut-off switch drops a frame that its egress has returned for the source rack

- **Found by:** the simulator, `--focus dense` seeds 82000133, 88000243, 84007015 and 84007804, as `isolated_drops`.
- **How it showed:** a VM moves from rack 2 to a sender's rack 6 and back, and its next migration is prepared. The cut-off ingress still has rack 2, which is right again, and retains a copy of each frame.
- **Cause:** the egress has the newer record of rack 6. It returned a `Nack` with that target without offering the frame to rack 2. Only a rack's own copy can reach the source rack, so the ingress dropped its copy by the split horizon.

## Fix

If a switch holds the copy, a record of the source rack no longer replaces the frame's destination (`wouldDropCopy`). The VM was not in that rack when the frame left it.
The frame takes the path that it would have taken before that record arrived, so there is no new loop or duplicate. The addressed rack delivers it, or returns a `Nack` with the VM's next rack.

Cost: if the VM has left that rack without a prepared migration, there is no `Nack`, so the holder cannot apply [a still newer record](released-copy-ignores-newer-record.md). An egress of 0e3c786 behaves as before.

Tests: `journal/open/released-copy-for-its-source-rack.yaml`, `TestRecordOfSourceRackReleasesOnlyThatRacksCopy`.
