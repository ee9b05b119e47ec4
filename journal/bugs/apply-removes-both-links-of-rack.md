# Without reflectors, `config apply FILE` removes every link of a rack with addresses

- **Promise:** O18; also O17 and C33.
- **Trigger:** Both reflectors are down. A file without the link is applied to one switch of a rack, and 1 s later to the other.
- **Expected:** The second apply is refused.
- **Got:** Both exit 0, and the rack's guest loses its network. After the reflectors return, its address stays listed with no VTEP, past 4 times `address_timeout`.
- **Runs:** 3 of 3.
- **Control:** passes 2 of 2. The reflectors run, and the second apply is refused.
- **Cause:** internal/edge/reconfigure.go:20 trusts the sibling's attachment record, which a cut-off switch cannot refresh. No switch is left that could age the addresses.
- **Suggested fix:** Refuse to remove a link of a rack with addresses unless the sibling's link is confirmed, by a reflector or by the rack.
- **Same mistake:** By the code: two applies within the propagation time (0 of 3 on loopback), and a switch that has no table yet, whose address count is 0.

## Fix

A switch without a synchronized reflector refuses to remove a working link of a rack with addresses. Cost: such a change waits for a reflector. Two applies to the two switches within the propagation time can still both succeed.

Found by an independent tester (a model). `test/bugs/operator/apply_removes_both_links_of_rack.py` shows it.
