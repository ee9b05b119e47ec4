# A restarted switch leaves its one-way link in use

Found by random simulation (`dense` seeds 1051001906 and 1051001955). Promise 2.

- **Showed:** other switches sent to a link that had failed seconds earlier, for as long as it stayed failed.
- **Cause:** the reflectors had restarted while the switch was down, and had only a placeholder of its link, with sequence 1. The switch answered that with sequence 2, before it had fabric time.
  That counted as the link's announcement. A link that the switch hears, but that never comes up, does not change its record again, so the others kept the record of the earlier process, which said *up*.
- **Fix:** a link that stays down is advertised again unless its sequence is a fabric time (`Link.isDated`).
- **Test:** `internal/lab/sim/testdata/restarted-switch-has-one-way-link.yaml`.
