# A watcher retries a full reflector without end

Found by a tester (a model).

**Promise:** A6, A7: a watcher survives the loss of any reflectors.

**Trigger:** 300 `evpn watch` processes follow three reflectors. Two reflectors stop for 5 s, and return.

**How it showed:** 256 watchers move to the third. The other 44 print nothing more, also 20 s after every reflector has settled, while two reflectors serve no stream.
Their last message is about the end of the first stream. 4 of 4 runs; the control, with 240 watchers, passes.

**Cause:** `followReflector` (client/watch.go) sets `w.index` before the stream is accepted, and `selectReflector` prefers that index among equals. The code `busy` does not make it try another.

**Not fixed.**

**Test:** `test/bugs/operator/watch_stays_on_full_reflector.py`.
