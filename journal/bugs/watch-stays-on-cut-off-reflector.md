# A watcher stays on a cut-off reflector

Found by a tester (a model).

- **Symptom:** With 80 ms to the other site it missed every change, without a message.
- **Cause:** The search for a better reflector ended 200 ms after the first answer, and a call takes three round trips.
- **Fix:** The search starts at the first progress event with an incomplete mesh, repeats each second, and waits for every reflector. It moves only to one that outranks the present one's own answer. Meanwhile the watcher says that it is not synchronized. While a reflector is down, a watcher makes twice as many status calls as before.
- **Tests:** `test/bugs/clients/watch_stays_on_cut_off_reflector.py`, `TestWatchReportsIncompleteReflectorAndMovesToDistantOne`.

`clients/watcher_is_right_or_says_so` checks the copy through partitions and restarts at 150 ms. Its seeds 1 to 5 pass, and 0.4 fails seed 1, in which the watcher is cut off with its reflector.
