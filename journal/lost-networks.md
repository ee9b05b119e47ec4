# Racks return the networks that every router has lost

## The problem

A network's records are on the reflectors' disks and in the switches' memory. A tester (a model) deleted every reflector's disk while the switches restarted. The racks restored the addresses,
and the fabric was *settled* with no network. It even told the racks to forget their subnets. Two more scripts had the same root: a restore lost each subnet that was added after the backup,
and repeating the calls before a late restore gave each network a second ID, so that neither was routed.

## Options

| option | why not |
|---|---|
| Only report the loss | it stays, as the fallback. The racks already had most of the data |
| Derive a network's ID from its name and L3 VNI, so that a repeated call merges with the backup | reasoned: with its tombstone lost, a name that another tenant reuses would revive the former tenant's subnets |
| Send the records as a call of the vote | after the loss of all disks a vote needs every reflector, and the use of a network must need no quorum |
| Put the name and L3 VNI in each report | up to 150 bytes per tenant segment and link, four times a second |
| **A rack fetches the two records once, and returns them on request** | chosen |

The records keep their IDs and sequence numbers, so they merge like those of an old store: any later tombstone wins, and a late restore adds no rival.

## Trust

A rack is trusted only for its own tenant segments. So a switch passes on only those, and a reflector takes a definition only if it changes no existing network and causes no conflict.
That still lets a rack add one of its unrouted segments to a network whose ID it knows. A reflector therefore takes definitions only in the first hour after a start without votes on its disk:
an empty one, a backup, or its first start in 0.5.

## Definitions are not stored

At first a rack stored the two records. One that was stopped during a removal then [revived the subnet, and joined the VNI's next tenant to the former network](bugs/stopped-rack-revives-removed-subnet.md).
Now they are only in memory, and a new process fetches them again, which succeeds only from a switch that still routes the subnet. The stored state remains, so the switch reports `subnet_lost`.

A flag for "confirmed since the start" would do the same with more code. Dropping the restored state would let the fabric settle without a real subnet. A removal that awaits every rack would block on any dead one.
The cost: if the rack processes restart together with the loss of every table, the operator restores a backup or repeats the calls.

## What it does not cover

- A network or subnet without a port in any rack is lost, and nobody reports it. If it is created again, a late restore still gives a conflict, which is reported.
- A VM without a device has no port, so neither the lab nor the simulator exercises the recovery. I first deleted the checker's exemption for lost networks, and seed 47302028 with `--ip-reuse --routing --focus on_demand` failed. It is back, for kills that coincide.
- After that hour, or with a conflict, the switch has the reason `subnet_lost` until the subnet is added again. It waits until the version is 5 s old, because a rack usually learns a new subnet before its second switch.
- A rack process that has missed a removal revives the subnet if its switches have also lost [their logs](switch-record-log.md).
  Two ways to narrow that were reasoned, and not built. A removal could await each rack with an address in the subnet, but would then fail for every dead rack.
  Or a reflector could refuse a definition if another rack has heard the fabric later. That needs a wait for all racks, and fails if no other has.

Cost: two link entries and one message.
