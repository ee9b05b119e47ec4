# Wrong answers of the final campaign of 0.4

At 7c623515, from seed 660000000, 6 of 5,800 `dense` seeds had a wrong answer, and 1 of 300 of `on_demand` with routing. None of the other 17,740 seeds had one.
Three kinds were new, and 0.4 fixed none. The first is [fixed since](deleted-address-overrides-tombstone.md). "Before" is d48af563, run on the saved scenario of the seed. Times are seconds of load.

| seed | kind | before |
|---|---|---|
| 660004988 | new: [collection precedes the switches' tombstones](#collection-precedes-the-tombstones-of-cut-off-switches) | fails alike |
| 660003837 | new: [a cut-off ingress drops its copy](#a-cut-off-ingress-drops-its-copy) | delivers the frame, through one switch twice |
| 660003519 | new: [a starting switch applies an expiry](#a-starting-switch-applies-an-expiry-while-it-is-cut-off) | fails alike |
| 660002231, 660005040 | [known](#known-kinds): only an old disk has a record of a VM that has moved | fails alike |
| 660002443 | known: a join ends before a new route arrives | passes this seed |
| 661300066 | known: a sender without a record | cannot load the scenario |

With `--seed 1 --count 30`, which draws other targets for the same faults, both builds fail the same seeds of five of the six dense scenarios: 0 to 2 of 30, and 1 for 660002443.
The exception is 660004988, where only 7c623515 fails seed 23. That run has the same symptom, and was not traced.

## Collection precedes the tombstones of cut-off switches

`open/collection-precedes-tombstones-of-cut-off-switches` has seven faults, and is wrong in 11 of 30 timing streams. It needs no old disk. In the whole seed, with a retention of 3.8 s:

| time | event |
|---|---|
| 5.37 | reflector-1 is paused |
| 5.83 | the VM is deleted. Reflector-0 and the switches get the tombstone |
| 7.54 to 13.97 | every switch is cut off from both reflectors |
| 7.64 | reflector-0 loses its disk. At 10.77 it takes the live record from reflector-1 |
| 18.955 | reflector-0 resumes from a pause, and sends a copy. Switch-3 merges the live record, and has a tombstone again 2 ms later |

A print in `Feed.mergeAddress` shows a switch with the tombstone and a watermark 6 s past the deletion, and 2 ms later without the tombstone, merging the live record. Its table does not count as behind.

Inferred: the reflectors verified each other during the partition, which raised the watermark past a tombstone that only switches had. An absent switch does not stop collection, and both reflectors' tables count as verified.
The address was withdrawn again because switches of its rack still repeated the deletion. Whether it stays without them was not tested. With the default retention, the partition must last for 10 minutes.

## A cut-off ingress drops its copy

Switch-4 is cut off, and has the VM in rack 6. The VM has moved to rack 4 and, by a prepared migration, back to rack 6. Switch-3 serves both racks, and still has rack 4.
It redirects the frame there, and a Nack with target 6 makes switch-4 release its copy. A print in `RouteNack` confirms that the target equals the copy's rack.

Since c8eea87b such a copy counts as redirected, because its tunnel would lead to a switch that has had the frame. Switch-4 has no link to rack 6, and drops it at 28.7467.
Before, the same frame went through switch-3 again and was delivered. So that commit trades a loss for a second visit, which promise 1 forbids and which outranks promise 5.

The checker exempts `already_redirected` only at a switch other than the ingress, and was left as it is. One frame was lost. There is no scenario: shrinking did not finish in 3 minutes.

## A starting switch applies an expiry while it is cut off

`open/starting-switch-applies-expiry-while-cut-off`, wrong in 30 of 30 timing streams. Rack 4 has had no link since 2.38, and expires at the other switches at 7.56.
Switch-0 restarts at 6.02, and its output is blocked from 6.64. At 8.158 a reflector resumes from a pause, and its stream still delivers the marked attachment.

`receiveStream` defers input only if `IsLearning` is set. A print shows that the switch neither learns nor has a table then. So it applies the record, and the checker reports a removal during an isolation.
The expiry itself is right. Inferred: no frame is affected, because the switch serves only from 12.64.

**Fixed in 0.5:** a starting switch defers its input too, once each of its sessions is suspended or closed. The lease alone is no test for it: on a saturated host a cold start would defer, and then overflow, its tables.

## Known kinds

- **660002231 and 660005040.** Every reflector restarts from an old disk, and once more with that disk kept. Its record names the VM's former rack, and is gone when reflector-1 serves.
  In the first, the VM's rack has blackholed links, and the VM moves again 21 ms before the answer. In the second, the switch that had announced it has restarted and is partitioned from the reflectors until 1 s after the answer.
  That the former rack [denied the record](../indistinguishable-histories.md#a-rack-denies-a-vm-that-has-moved) is inferred: no log has the decision.
- **660002443.** Two reflectors lose their disks, one restarts from an old disk, and the fourth had been partitioned. They serve an earlier location, and lack one address. The rack's routes are accepted at 29.406,
  and switch-2 completes its join without them at 29.507 and has them at 29.566. Inferred: [its answer had left](../indistinguishable-histories.md#a-join-ends-before-a-new-route-arrives) reflector-3, which has 81 to 138 ms of delay, before they arrived.
  Reflector-1 had loaded the newer location from its old disk and set it aside. Why that record did not return was not traced.
- **661300066.** With `import: on_demand`, a VM moves to a rack of the cut-off switch-0. A print shows that no switch [confirmed it as a sender](../routing-isolation.md#a-sender-without-a-record), so its frame was dropped after 0.68 s.
  The rack's other switch is behind the partition, and switch-3 is paused.
