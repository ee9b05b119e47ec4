# The lab delivers a switch's crash to other sites without a delay

Found by a tester (a model). A regression of 4ff1f0ae, in the lab only.

**Promise:** L8, and `site_rtt` in `docs/lab.md`: the emulated round trip applies to the control plane.

**Symptom:** the reflectors of every site close the session of a killed switch within 1 ms of each other. At `site_rtt: 150ms` its `withdrawal_ms` is 78, where it was 151.

**Cause:** only the sender delays a stream, and the kernel closes that of a killed process. `Emulator.receiveEvent` no longer delays the close.

**Fix:** the reflector delays the end of a switch's stream again, as it does the datagrams. A close that follows delayed bytes at once has the delay twice. A killed reflector's close has none, as in 0.4.

**Tests:** `test/bugs/lab/switch_crash_skips_site_delay.py`, `TestReflectorDelaysTheEndOfASwitchSession`.
