# One lab on many machines

## Reducing the history

Problem: the merged input must stay under 50 MB at the reference size, on up to 1,000 hosts, and faults injected from
outside are known only after the run.

**Rejected on paper: run the checker's per-node pass on each host.** It looked natural, and has three faults.

- Its output is the last convergence time per event and host. With 1,000 hosts of 1.5 switches, that is nearly one value
  per table change, so nothing is reduced unless the hosts also aggregate over the network.
- The pass needs other hosts' data first: acknowledgements, detections, restarts, and in rare cases other nodes' tables.
  That is a second exchange, which must work just after machines were destroyed.
- Exemptions depend on the faults, so a list of external faults could not be given, or corrected, afterwards.

**Chosen: predictive coding, and the unchanged checker.** Almost every record is predictable from the plan: a table change
is one of a few recently due events, a bulk load is the ground truth in VM order, a checkpoint digest is one of three
values. An adaptive binary arithmetic coder spends a fraction of a bit on a correct prediction. No rule exists twice, and a
wrong entry is kept whole. The cost: the size has no hard bound, and the merge needs the memory of a single-machine check.

Measured on 240 switches, 24 reflectors and 288,000 VMs, at the reference rates for 30 s: 177 MiB became 4.74 MB.

| part | records | bytes |
|---|---|---|
| switches: table changes that match a due event | 2,320,286 | 415,764 |
| switches: other table changes | 1,015,045 | 116,288 |
| switches: times | 979,681 | 871,446 |
| switches: checkpoint digests | 241,518 | 94,596 |
| racks: packets sent | 189,738 | 718,996 |
| racks: packets received | 502,681 | 1,400,031 |

Times cost twice as much as the changes that they date. Scaling these parts suggested 30 to 40 MB at the reference size.
A real reference history of 948 MiB gave 22.9 MB. Checked raw and reduced, it had the same violations (none), sample counts and
packet counts; move, withdrawal and outage figures agreed within 0.1 ms, and `move_switch_unreachable` was 4,258 against 4,261.
Predicting the background packets from the plan is the next gain, if one is needed.

## Handover under clock error

If the old rack's clock is late, it answers probes after the new rack has announced the VM, and the lab itself causes a
stale override. If the new rack's clock is early, a switch logs the move before the ground truth has it. One delay of twice
the largest error, between departure and arrival, prevents both. Skipping a stay that is shorter than the delay was
rejected: a managed VM that is deleted in a rack where it never arrived is never withdrawn. Such moves queue instead.

Measured with a test build that set six hosts' offsets wrong by up to 35 ms in either direction, and declared an error of
36 ms (24 switches, 200 moves a second, 12 s). Without the delay: 59,742 stale overrides, 784 lost addresses and 359 late
moves. With it: none of these. Both runs also had one late withdrawal, from a wrong guess: the end of a kill had no margin, because
it is compared with the restarted process's own clock, but other hosts logged the returning next hop 40 ms before it.
`Fault.UndoMargin` now separates the two uses. A repeat on a busier machine had no late withdrawal, and one late move: an
unmanaged VM that arrived just after one of its rack's switches was killed was never confirmed there. The likely cause
is in the switch: the reply to its first probe went to the dead sibling, and a saturated host defers the next probe by up to 3 s.

The strict error is half the round trip, so 80 ms between sites adds 80 ms to every move. `path_asymmetry` lets the user
assert a tighter bound. The default stays strict, so that a pass rests on no assumption about the path.

## Rendezvous

A star of stateless UDP polls: each message has the sender's whole status, and each exchange is also a clock sample. A tree
was unnecessary: a test takes 1,000 members in one process through a barrier, the clock estimate and the start.

## Network namespaces

Nine namespaces on a bridge with MTU 1500, monotonic clocks 1,000 s apart, 24 switches, 200 moves a second, three labs at
once on one machine. The kernel had no netem, so there was no real delay. Clock error was at most 0.16 ms, and no namespace
created an IP fragment. No external fault: pass. One host cut off for 3 s: pass. One host lost with its rack process:
incomplete, with no violation.

## The cost of reducing

At 889b574a: the 948 MiB of logs of one single-machine run of `scenarios/bilvane.yaml` reduce to 22.9 MB. On 8 cores of an AMD EPYC VM,
reducing all of them takes 5 s, and restoring and checking them 15 s.
