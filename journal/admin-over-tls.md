# The admin API across machines

Problem: the admin API was only a Unix socket, so 1,000 machines needed 1,000 SSH forwards, and whoever had one could change the node.

| decision | rejected | why |
|---|---|---|
| The client calls each node directly | a reflector as a proxy | the proxy is what an incident breaks, and it would need a credential for every node |
| TCP at the port after `listen` | a port per node in the inventory | that number is already reserved, for BFD on UDP |
| Access is the certificate's OU, and reads are an explicit list | a list of writes | a forgotten new operation then needs an operator, instead of being open |
| A capture and `config diff` need an operator | readers | one shows tenants' frames, and the other makes the node parse files |
| The inventory is a flag; only the certificate has a variable | `EVPN_INVENTORY` | `evpn drain switch-0`, meant for a lab, would reach the real fabric |

## Reloading certificates

A reload command cannot reach a node whose certificate has expired, and a polling timer costs each idle switch wake-ups. So the files are
checked when they are needed: two `stat` calls at each admin handshake and status request. A session's handshake runs on the event loop, where
a hanging disk must not block, so it starts the check in the background and uses the present certificate. Its retry has the new one.

## Queries with a site unreachable

The old rule was 64 requests at a time, and a short timeout only once most nodes had answered. 64 silent nodes at the head of the list
then held every slot for the full 3 s, before any majority existed. So did the minority side of a partition.

- A request now holds its slot for at most 20 ms. A fixed 64 would also cap a distant fabric: at three round trips of 80 ms, 270 nodes a second.
- The short timeout also applies to any node that has completed no connection, whatever the majority.
- It counts from the last answer of any node, not from the request. A client that is short of CPU then waits, instead of reporting live nodes as silent.

`BenchmarkStatusOfReferenceFabric` loads an inventory of 2,524 nodes and asks them, with one site of 12 silent. The servers run in the same process, on a host with other load.

| client | 4 cores, three alternating runs | 8 cores |
|---|---|---|
| default key exchange | 1.59, 2.25, 2.22 s | not run |
| X25519 only | 1.72, 1.81, 2.06 s | 1.46 s |

Handshakes are half of the CPU time, split evenly between the ends, and 600 ms are the timeout. Dropping ML-KEM gained less than the noise, so the default stays.

Found on the way: `net/http` lets a dial outlive its request. A TLS handshake with a paused node never ends, so a poller would leak a connection per
poll. The dial now takes the request's context.
