# SIGHUP during `evpn restart` leaves a switch drained

- **Promise:** O13, O14; neither names signals.
- **Trigger:** `evpn restart leaf-1` gets SIGHUP, as from a closed terminal, during the drain.
- **Expected:** The drain is undone, as after SIGTERM.
- **Got:** leaf-1 is no next hop of its rack, even after a second `restart`, which exits 0 without a warning.
- **Runs:** 3 of 3 at 0e3c786.
- **Control:** SIGTERM. Passes 2 of 2.
- **Cause:** internal/cli/root.go:22 handles only SIGINT and SIGTERM. The second run treats the drain as an operator's.
- **Suggested fix:** Cancel operator commands on SIGHUP. Report drains that `restart` keeps.
- **Other places:** By reading: every command that cleans up on cancellation.

## Fix

SIGHUP cancels every command, unless it is ignored as under `nohup`. A second one does not end the cleanup. `restart` and the rollouts also survive a closed standard output, and repeat the undrain while the node restarts.

Nothing can clean up after SIGKILL. So these commands mark their drains as `temporary`, which the node saves and reports, and the next run ends them. It names each drain that stays.
Cost: a new key in the request and in the drain file, which 0e3c786 ignores. A node of 0e3c786 refuses it in a request, and is then asked without it.

`interrupted_commands.py` sends SIGINT and SIGKILL to `drain`, `restart`, `config apply` and `retire` at random times, and kills nodes under them.

Found by an independent tester (a model). `test/bugs/operator/sighup_leaves_node_drained.py` shows it.
