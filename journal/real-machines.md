# The first runs on real machines

Every figure is from one run. `session-suspension.md`, `mass-reconnection.md` and `thousand-machines.md` fixed these failures.

## The reference fabric does not start

On 12 hosts of 8 cores, reflectors closed sessions by the hundred per second while the VMs were announced, and never stopped.
Each reconnection causes a resynchronization, whose load causes more false detections. `overload.md` solved this for one host by reading
the local run queue. That says nothing about a remote peer, about steal time, or about a full link.

| guess | change | result |
|---|---|---|
| | none (889b574) | The first closures came 2 s after the start. The tunnel dropped 7,084 packets on one host. Startup timed out. |
| Bulk TCP delays or drops BFD | An HTB class limits TCP to 150 Mbit/s per host, and UDP bypasses it | 619 to 2,034 closures per host in 35 s. Stopped early. |
| Later commits fix it | 00c5e02, 200 Mbit/s | 526 to 1,941 closures per host in 28 s. Stopped early. |
| Reflectors wait for a core | also `nice -15` for reflectors and racks | 7 closures on one host in the first 18 s, then about 200 a second. Startup timed out. |
| Switches crowd them out | each reflector alone on 2 cores, 150 Mbit/s | Sessions took 42 s to come up, and closures began with the announcing. One such host spent over half of its time in the kernel and up to 17% stolen. Startup timed out. |
| More hosts help | 96 hosts of 2 cores for switches and racks; reflectors in pairs on 8 cores, 200 Mbit/s; both changes of the next section | Sessions took 52 s to come up. One host had 646 closures in the first 20 s of the announcing, and none later. It was sending 199 Mbit/s. Hosts were still finishing that stage, with 15 of 108 left, when the 60 s timeout ended the run: it counts only nodes that become ready. |
| That run lacked only bandwidth | 350 Mbit/s, and 72 such hosts | Worse: 4,542 closures on one host, and no startup. The limit was probably above the tunnel's capacity. |

**The tunnel's bandwidth limited the run on 108 hosts, but the network does not explain those on 12.** In the second and third runs a UDP probe ran at 100 packets a second between neighboring hosts. On the three hosts
examined it lost none of 35,025 packets, leaving out the first and last two seconds, and its worst round trip was 153 ms. Sessions within one host failed too, and more
often than remote ones. A reflector's threads waited about 30 s for a core while they ran for 19 to 25 s, with or without `nice`, on a host with
10 to 19% idle time. One reflector logged a stall of over 400 ms at the onset. The cause of that stall was not found.

## Power loss on every reflector

The reflector processes of the 160-switch fabric were stopped within 0.4 s of each other, and then their hosts lost power and their unsynced writes.
The fabric did not recover, in any of the runs. 25 s after its restart, one reflector was not serving, had 1,024 barriers pending, and had sent 1.02 GB,
of which only 397,000 records were bulk. It was sending 272 Mbit/s, about the tunnel's limit.

| guess | change | result |
|---|---|---|
| When a replica's session closes, all pending groups go to the next one at once | wait while the replica's backlog exceeds 256 KiB | Wrong, or not enough: 452 MB sent in 11 s. Reflectors served after 16 s, but 23,535 moves were late and 276,500 final entries wrong. |
| A packet capture showed mostly large UPDATEs to switches. A reflector that catches up sends each change to every switch, whatever its tenant segments | also stop that after 4,096 changes | Not enough: reflectors served after 12 s, but 24,271 moves were late and 285,048 final entries wrong. False detections fell from 102,125 to 74,009. |

The changes are d1cc673 and 8103c4b, measured on top of dc9bf96 and 766ea89. The commit after them removes both. What keeps the overload going once the reflectors
serve was not found. No address was lost in the three runs with only this fault.

**A wrong answer.** In a run with further faults, a reflector restarted with an empty disk while sessions were failing, and later declared itself serving
with an incomplete table. Read from the code, not traced: `advanceCatchUp` waits only for peers whose session is open, so a
source that fails during its pull no longer counts. Nine switch hosts' histories were not collected.
A unit test then reproduced it. A starting reflector now waits 4 s after each such failure; that has not run on real machines.

## Site partition

Within 2 s of the cut, switches of the isolated site lost their local reflectors and some rack links, which no fault touched. They served again 3 s later.
The site's hosts have 2 cores for 13 switches and the tunnel. The cause was not traced.
