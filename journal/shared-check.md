# Checking a run on the machines that ran it

## Problem

A run of `scenarios/target.yaml` logs about 60 times the table changes of the reference. The check of the reference restores 948 MiB of logs, so one machine cannot hold the target's.
The rules are not local to one log, though. A switch that lacks an address is wrong only if some other node had a copy in reach, so that rule reads every table of the fabric.

## Options

| design | exact | cost at the target, computed |
|---|---|---|
| Send each table change to a host that owns its VM | yes | every record crosses the network, over 10 GB, and the rules of next hops need a second partitioning |
| Let a host judge copies from the reflectors' tables alone | no: it widens exemption 1 | small |
| Fetch a whole table when a rule asks for it | yes | one question reads 6,096 tables, about 40 GB parsed |
| **Run the rules, note the VMs for which they ask other hosts, fetch those VMs' records, and run again** | yes | twice the local check, and records in proportion to the questions |

The last works because each rule concerns one VM at a time. `getTable` takes the VM, so a new rule cannot read another table without saying for which. A second run that asks for a further VM is an error.

Logs are exchanged, not parsed tables, so that a new field of the parser needs no encoding. One thing spoiled that: the parser dates all addresses of a table's first load by the last of them.
An excerpt therefore also keeps each record that changed the state of its import period, which is one per batch.

## Evidence

`go test ./internal/lab/sim -run SharedCheck -shared-seeds 200` simulates `recovery`, `dense` and `regions` scenarios, and checks each history as it is and with 5% of its records lost, repeated or falsified.
The nodes go to 2 to 5 hosts at random. The merged report must equal the single one, timelines included.

Equality needed two changes of the checker. Examples with equal times were kept in the order of arrival, and are now ordered by their content. So are simultaneous detections in a timeline, and two receipts of one packet at one instant, which seed 37 found.

Reading the reduction for this work showed that it dropped the IDs of routes, so a run on several machines matched an acceptance to any route of that rack. It now keeps them.
