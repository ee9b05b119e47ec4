# A late cancellation within a rack succeeds and does nothing

Found by a tester (a model).

- **Symptom:** After the destination's RARP, `vm activate` exited 0, and the source's guest stayed disconnected.
- **Cause:** The completion forgot the old device, so the call looked like a repeated activation.
- **Fix:** The record keeps the former device. While that exists, the call fails and names the way back. It does not switch back by itself, because a late repetition would then move a running guest's port to a dead device.
- **Tests:** `test/bugs/clients/cancel_within_rack_leaves_guest_disconnected.py`.
