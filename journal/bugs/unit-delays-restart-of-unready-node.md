# A unit restarts its node only after 60 s if the node exits before it is ready

Found by an independent tester (a model). `test/bugs/operator/unit_delays_restart_of_unready_node.py` shows it.

- **Promise:** O23, which states no deadline. The unit has `RestartSec=1`.
- **Trigger:** under systemd 252, a node is killed while it waits for its peers. They then start.
- **Expected:** a restart after about 1 s.
- **Got:** the unit stays in `start-post` without a process. A rack process was restarted after 60 s.
- **Runs:** 2 of 2 fail. `--control`, which kills a node that is ready, passes.
- **Cause, from the code:** systemd restarts no unit while `ExecStartPost` runs, and `deploy ready --timeout 60s` in `unitFormat` (internal/ops/deploy) goes on waiting after the node has exited.
- **Earlier builds, 1 run each:** 0e3c786 fails too.

## Fix

The unit passes `--pid ${MAINPID}`, and `deploy ready` exits with that process. An installed unit must be rendered again. Tests: the script, and a case in test/deploy_test.go.
