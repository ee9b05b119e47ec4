# A record that crashes every reflector

## Problem

Every reflector runs the same code on the same records, and a rack repeats an announcement until it is acknowledged. So one record that triggers a bug stops every reflector
that its switches use, again after each restart. Redundancy does not help.

## Options

Only the chosen ones were built.

| question | chosen | rejected |
|---|---|---|
| after the panic | record the input, and exit | `recover` and go on: the table, its digest and the log may disagree after half a merge |
| how the input is known | the current peer and key in memory, written by a deferred call | a mapped file, written for each record: it also catches a fatal error, but blames an innocent record for each `SIGKILL` |
| what counts as the same input | one tenant segment, and the same peer or MAC | the same peer only: a rack has up to 4 switches, so each reflector would crash 8 times. Now a further peer that sends the MAC is quarantined without a crash |
| the scope | that tenant segment of that peer | the record alone: its bucket differs for ever, so each offer would fetch it again, and a damaged table would crash on the next record |
| a switch's Barrier behind a dropped route | no answer | an acknowledgement would claim two disks. A refusal is repeated after 25 ms, for ever. Silence has a backoff, and tries the other reflectors |
| collection | stops, as for an absent reflector | going on: the table's absences would count as evidence against live records |
| the end | the operator deletes the file | a timer: each expiry costs two more crashes of every reflector |

## The lab's fault

A rack adds a VM in the highest VNI, and each lab reflector's observer panics on that VNI inside the merge. So the product has no hook. The supervisor restarts the process as the unit would,
and gives the checker a `kill`. The checker is unchanged: the poisoned tenant segment is outside the scenario, and no table ever holds its record.

With a restart delay of 1 s, `scenarios/poison.yaml` (4 reflectors, 50 moves/s) crashed all four reflectors twice, 1.0 and 2.1 s after the injection counting to each restart. They served 0.24 s later, and no promise was broken.
Of 1,100 moves, 115 fell into those 2.4 s.

## Not covered

A crash after the merge, as in encoding the record for a feed, has no current input. Neither has a record that crashes switches. A reflector that quarantines all its peers still answers joins of that tenant segment.
