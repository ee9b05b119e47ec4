# Routes without an acknowledgement

## A full disk stopped learning

In `scenarios/load/one-full-disk.yaml` one of two reflectors has a full disk for 35 s, at 3,000 creations a second. Both switches chose the healthy reflector. But that one acknowledges only what a second disk holds,
so every route stayed a task of its switch. After 28 s the 131,072 tasks were in use, and each new address was refused.

| option | result |
|---|---|
| acknowledge from one disk while every peer reports a failing one | Not built. It confirms a record that one disk holds while a peer is connected, which `TestDiskFaultDelaysAcknowledgementButNoMove` forbids. A disk that hangs reports nothing, so the stall would remain |
| end the oldest task for each new one | Not built. The rack repeats every announcement without a verdict, so each repeat would end another task and be advertised again |
| end all tasks whose route has come back, and admit repeats only to half of the table (chosen) | below |

The rack keeps a VM until its verdict, so the task of a route that is in the table holds nothing that the rack lacks.

| | late moves | slowest move |
|---|---|---|
| before, simulated | 17,528 | 7,731 ms |
| after, simulated | 0 | 214 ms |
| after, real processes on a shared 32-core machine, one run | 0 | 139 ms |

A reflector forgets a Barrier after about 20 s of such a stall. Its switch then sends the routes again at 64 per 500 ms, so acknowledgements may lag for minutes after a long one. That delays no move.

## An abandoned route outlived its timeout

In `saturation` seed 3002743 a switch advertised a stay under a second number, which only one reflector got. The switch's lease then ended for a moment, with every session up, so it abandoned the route.
That reflector was cut off, the VM was deleted, and the timeout withdrew the first number. The second brought the address back.

Timeouts already waited for an absent reflector after a switch of the rack had been without reflectors. That was decided by sessions, while routes are abandoned by the lease.

| option | result |
|---|---|
| a timeout takes the time of the VM's last frame as its number | Not built. A switch cannot tell a managed VM's number from a time, and could delete its later location |
| no timeout while any reflector is absent | Not built. One dead reflector would stop aging |
| abandoning a route counts as a time without reflectors, and an attachment with an unchanged state tells the siblings (chosen) | 0 of 600 seeds of that scenario, after 1 of 600. The shrunk scenario of that one seed passes too |
