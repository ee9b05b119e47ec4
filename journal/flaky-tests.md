# Intermittent test failures, and the time of CI

Three end-to-end tests failed in some runs of `.ci/run`, and the package took 472 to 534 s. All runs below are with `-race` on a
32-core VM that other work kept at a load average of 60 to 250, unless stated.

## Causes

| symptom | cause | change |
|---|---|---|
| `drain` refused: "last active link" | Earlier subtests made the sibling's link fall twice, so its rise was damped for 3 s. The switch reported settled although nobody knew that the link was up | A damped link is not settled. An undrain ends damping. A refusal stands only after 500 ms |
| `restart --all` refused: "no other reflector" | On a saturated host a switch postpones its synchronization with a restarted standby reflector for 10 s. The reflector reported settled, and the next drain waited 3 s. The simulator's tests saturate the host while the end-to-end tests start | A drained active reflector cuts the postponement to 500 ms, and `restart` waits for `--settle-timeout` |
| a multicast member did not answer | Linux: once an `autojoin` IPv6 address has passed DAD, the member's replies no longer reach `ping`. Over a plain veth pair the member got 5 of 5 requests and the sender 2 replies | The test keeps the address in DAD: 5 of 5 replies |
| a drain lost 3 and 7 of 6,658 packets, in 2 of 12 concurrent runs | The history of a later run that lost 1 showed the packet delivered into the drained link, from another rack of the same switch, as the link was cut. The manual even stated that such frames use the link | The ingress tunnels them to a sibling that it has no doubt about. The same 1 of 2,500 simulator seeds failed before and after |
| tshark saw no extended UPDATE, 40 of 40 runs | Long lists of addresses had become packed rows | The test makes one from 96 bindings, and also requires an extended message of rows |

My first guess for the restart was the 2 s hold-down of a lagging session. Sixteen concurrent labs failed 16 times, and `show peers`
had the feed as `syncing` and not lagging. The other option was to make `restart` poll every switch until it had synchronized. That would
wait out the 10 s for each reflector, and needs the sockets of all switches.

## Time

| | package `test` | all of `.ci/run` |
|---|---|---|
| one test at a time | 472, 509, 534 s | about 9 minutes |
| one test per 4 cores | 93, 121, 115 s | 177 s, of which the simulator's tests take 148 s |
| `-parallel 16` | 64 s | not measured |

Splitting the package was not needed. The default stays at one test per 4 cores, because the tests under the checker have real deadlines.

## Two cores, without root

As user `nobody` under `taskset`, in four parts on separate pairs of cores: the simulator took 293 s, package `test` 136 + 206 s, and
the rest 139 s with compilation. Sharing one pair could pass the default timeout of 10 minutes, so the README's command has `-timeout 30m`.

Two lab runs with TLS missed deadlines in that check, while a load average near 100 left them 0.3 and 0.5 cores. Both passed 3 of 3 times on
otherwise idle cores, and once more beside the simulator's tests on the same two. With about 800 runnable threads on 32 cores, 32 of 60
maintenance runs did not finish: the script outlasted the load, or an admin request took over 3 s. The tests cannot pass on such a host.

## Upgrade from protocol version 1

The datagram format had changed under version 1: a longer probe relay, and a new meaning of type 0x89. Frames were still compatible, so
keeping the number would have allowed an upgrade without an outage. But old and new switches would then elect forwarders from different tables and drop
each other's control datagrams, which nothing tests. The version is now 2, and the changelog says that the upgrade interrupts traffic.

I ran the upgrade and the way back with both binaries on the three nodes of the manual's example. The store kept both addresses. It also showed
that a reflector logged a refused protocol version only at the debug level.

## What remains on a saturated host

The tests under the checker still fail when other work starves their processes. With a load average of 120, beside the simulator's
tests, two multi-host runs missed deadlines with 18 and 27 false detections. So `.ci/run` now starts package `test` after the others. With 260 to 550
runnable threads of other labs, one run had 6 late moves and 16 false detections, and the maintenance run lost 26 of 6,658 packets.

Of 16 more maintenance runs on that host, 2 lost packets, each with 17 false detections. In one, the racks had no link to send 4 packets on. In the other,
a switch tunneled 1 packet to the drained switch as that was killed. `drain` waits the promised 500 ms, and does not confirm that every switch has followed.

## `TestTwoGatewaysConvergeToModel`

It failed after 197 random cases. A gateway [exports no IP that two addresses have](bugs/reused-ip-is-exported-with-deleted-mac.md), and the model still expected both routes. It now expects neither.
