# Operating a damaged fabric

Problem: one dead reflector left every node unsettled, which blocked `evpn restart` even with `--force`. A destroyed rack's addresses stayed
for good, a crash ended a drain, and a change of the inventory had to be applied node by node in an order that the docs described.
The options below were rejected by reasoning; none was measured.

## Restart

A node must now come back with no reason to be unsettled that it did not have before. Before the restart it waits only for reasons that
end by themselves; a lost session is one of those only if the peer answers. Ignoring all lost sessions would take a reflector out while its
predecessor is still reconnecting. Requiring only "serving" would pass a new binary that cannot talk to half of its peers.

Without `--exec` a node executes its own binary again. Exiting for systemd costs `RestartSec` and needs a supervisor, and an API that runs a
given command would be a remote shell. The node first runs the new binary's `config validate`, since nothing can reach it once it fails to start.

## Retire and forget

| decision | rejected | why |
|---|---|---|
| The tombstone keeps the record's sequence number | a higher one | a VM that is started elsewhere with the next number would lose to it |
| It is a timeout | a deletion | a VM that does exist is probed and learned again, so a mistaken `forget` repairs itself |
| A reflector removes only the links of unreachable switches | all links of the rack | a live switch would advertise its own again. Its configuration removes them |
| `retire` edits the inventory and applies it | records only | every peer would wait for the dead node, and the next `apply` would bring it back |

The test found that a switch kept retired switches as witnesses of its isolation survey. After two of its three peers were retired it marked
its own links standby for good. Replacing half of a fabric's switches over the years would have done the same.

## One apply for the fabric

No single order of nodes is safe. An added rack needs its reflectors first, a removed one needs them last, and a moved link or a switch that changes
reflectors needs both. So each node first takes the union of its running and its new configuration, and only then the new one. The node computes
the union, because only it knows what it runs. The union is not saved, and every step can be repeated.

The node loads the new content from a temporary file beside its own. So the first, read-only pass also finds a directory that it cannot write.

A rehearsal found that a reflector that has been started but not yet admitted serves an empty table, and answers first. The safety checks then saw no
racks, and `restart` no siblings. A change now takes the largest table, and a query the first reflector that has sessions with a majority.

## Drains

The file is beside the configuration, not in the data directory: a switch has none, and a reflector is drained to replace that very disk.
For the same reason a failure to save only warns.

## Backup

A backup is a checkpoint of the store, so a restored reflector is one more node with an old disk, which the protocol already handles.
A restore opens the copy before it moves it into place, because a reflector would set a damaged store aside and start empty.
