# A retained copy revisits a switch, or is dropped to avoid that

Found by [the black-box test](../blackbox-on-a-saturated-host.md#a-copy-followed-its-original), and by [dense seed 660003837](final-campaign.md#a-cut-off-ingress-drops-its-copy).

- **Cause:** a holder that sends a copy to the rack of its original did not know which switches the original had passed. After a Nack for that rack it dropped the copy. On its last known path it repeated the original's.
- **Fix:** the copy records the first hop and the Nack's sender, which are all the switches that a frame can reach after its holder. In both cases it takes another switch of the rack, marked as redirected so that it goes no further.
- **Test:** `TestCopyForRackOfItsOriginalTakesAnotherSwitch`. The seed fails with 0.4 and passes now, but other changes have shifted its timing too.

## What remains

A rack may have no other switch. Then its only path has had the frame, so promise 1 forbids what promise 5 demands, and no rule keeps both.
Dropping the copy was tried. It fails `released-copy-into-source-rack.yaml`, whose rack has one link: the simulator's checker counts the drop, and cannot see the second visit, because a copy is made before the original's path is written into it.
So that case is unchanged, and `TestKnownReversionOfCopyToThePathOfItsOriginal` still shows it.
