# Review of the checker and the replaced tests of 0.4

A model that wrote none of the changes compared the checker and the tests with those of 0.3. It read the diffs, built two mutants, ran the explorer with its former oracle,
and ran 28 scenarios, among them each that had left `journal/open` by then, under 30 timing streams. It read only parts of the lifecycle model's rewrite, and not the VM store's new unit tests or the upgrade test.

## The checker

| change | verdict |
|---|---|
| expiry of a rack as a view | **too wide, repaired.** An expiry changes no table, so the checker did not see it. A switch that expires a rack after a quarter of `address_timeout` had `lost_addresses` in 1 of 200 `aging` seeds. Switches now log each expiry: 3 of 25 seeds (mutant `rack-expires-early`), and none of 300 without the mutant. A reflector's view is not logged, and any earlier detachment of that length permits an expiry |
| a cut-off switch that expires its rack | now `isolated_drops`, with a unit test. The mutant without that guard survived 200 seeds before the repair, and was not run again |
| logged acceptances and loads | as strict, if every merge is logged. `TestEachNewLocationOfAReflectorHasALoggedOrigin` checks that for locations, but not for withdrawals. A kept disk must still have what it acknowledged, whatever it logs |
| excuse 2: a route on an open path may arrive after the heal | wider than the code of 0.3, within the words of the excuse. `route-in-flight-at-detection` needs it |
| excuse 2: a route that waits in a paused reflector | **too wide, repaired.** The pause could start up to 500 ms later than in 0.3 |
| the brief chain | matches its sentence: the bound is that of the fastest chain, from injected delays alone |
| an older location that is replaced at the same instant | right: it is held for no time, and its successor has its own check |
| the emulator resets a closed connection | right, and as on Linux |
| the explorer's `forgetDeletion` | **wider than excuse 7, open.** After any restart of a reflector, a deleted address may return although a reachable node knows of the collection. Without it `TestSmall/collection` fails in 39 steps, with an intact disk. The README lists the bug, but no expected failure shows it |

## The tests

| change | verdict |
|---|---|
| 38 deleted scripts, and the unit tests for outdated peers | each script refers to the binary of 0.2, and the tests' files and names to its peers |
| scripts and tests of the VM store | the same checks on the new store. The variant with one unwritable directory has no counterpart |
| tests of the holds on aging, of the sweep and of the subnet probe | they asserted deleted mechanisms, and the replacements assert the new rules |
| the gateway's route without a mobility community; a backup's address of a linked rack | one assertion of each is inverted, as the fix of its bug requires |
| `TestPauseOfReflectorsDoesNotMultiplyProbes` | **weaker, repaired.** A notice counted twice in the limit and once in the measurement. With one weight the mean is 3,097 against a limit of 4,424, and the peak 15,445 against 17,694 |
| `TestOneMACAliveOnTwoRacks` | slightly weaker: 20 s to 60 s may use what the first 20 s have left of their limit. The total is the same, and a third window is new |
| `TestIsolatedReflectorIsNoSource`, `TestRemovedRackLeavesNoRecord`, the fixture of `locate_test.go` | a case for 0.2 is gone; renamed; its reflectors now report lost sessions. The assertions are the same |
| `discarded-disk-serves-before-the-rack-announces` | **had left `journal/open` with `late_moves` in 3 of 30 streams.** It is listed again |
| `timeout-arrives-after-rack-returns` | its `lost_addresses` are gone, but **it had `late_moves=1` in streams 3, 10, 15, 20 and 28.** The regression test runs only stream 0, so it is listed again |
| 24 other moved scenarios, and `join-waits-for-second-recovery` | no violation in 30 streams |
| `new-history-hides-copy-of-detached-rack` | `late_moves` in 8 of 30 streams at first, and in none when it left `journal/open` |
