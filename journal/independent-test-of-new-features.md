# Independent test of the features of 0.4

The tester, a model, wrote none of the code. It ran real processes as the manual describes, and combined the new features with each other and with faults.

## Findings

| bug | script of `test/bugs` |
|---|---|
| A subnet that changed after a backup was never routed after a restore. A call that matched its reflector's table wrote no record | `operator/restored_subnet_is_never_routed` |
| For the same reason, a confirmed removal of a subnet lost to an earlier addition | `recovery/later_subnet_change_loses_to_earlier_one` |
| A backup of a quarantined reflector omitted durable addresses | `operator/backup_of_quarantined_reflector_omits_addresses` |
| A planned restart of a rack process lost the sealed frames in its socket | `lifecycle/planned_restart_loses_sealed_frames` |
| It also renumbered the slots of its prefixes | `lifecycle/planned_restart_withdraws_prefixes` |
| A retired rack kept its prefixes | `operator/retired_rack_keeps_prefixes` |
| A partial table answered a rack's query before its lookup, so a late attach activated a prepared port | `lifecycle/late_attach_activates_port_on_partial_table` |
| A cut-off switch with a partial table routed nothing to the VMs whose records it held | `forwarding/cut_off_partial_table_drops_routed_frames` |
| `locate` and a routed `trace` took a miss of a partial table for an absence | `operator/locate_reports_on_demand_switch_as_wrong`, `operator/routed_trace_drops_on_partial_table` |
| A reflector omitted the working links from its answer to a switch, and served by its first status. The switch never asked again | none: the window is one step of the reflector's loop. `open/switch-misses-links-of-starting-reflector` shows it, and no longer does if the switch also asks after a first status that is serving |

Smaller ones have no script. A planned restart loses the frames in the process's memory: an egress queue, and those of a paused migration.
An interrupted `vm migrate --name` cannot be repeated until the VM has returned. An idle guest stays superseded if its libvirt migration fails after the destination's RARP.
One rolling restart with 1,024 subnets lost 19 routed packets per flow, in two concurrent runs. Three attempts did not reproduce that.

Nearly all of these lie between two features.

## Methods

| method | extent | result |
|---|---|---|
| Existing scripts with `import: on_demand` and a threshold of 1 | 132 scripts | the late attach. The other failures were expected, or came from scripts that list a table, stop the reflector or lacked a file; one with FRR was not traced |
| The same scripts in a routed subnet with DHCP | 132 scripts | nothing new |
| Scripts of recovery and gateways with a threshold of 1 | 138 scripts | nothing new |
| The simulator, with `--routing` and partial tables together | 400 seeds on demand, 400 with fills | 79 and 0 failed |
| Random migrations, kills, pauses, partitions, empty disks and subnet changes, with two networks of equal MACs and IPs | 201 rounds of 7 operations | no leak or duplicate; every flow returned within 1.3 s of `deploy ready --settled` |
| TCP through the offloads: small MSS, IP options, extension headers, VXLAN in the guest, egress rates | 30 transfers or more, compared byte by byte | nothing. The kernel had no VLAN or GRE devices |
| Upgrade from 0.3, then a first secret, its replacement, and damaged secret files | under traffic | nothing. A return to an earlier secret loses about 10 ms |
| `watch` under faults, agents' certificates, port names, large inventories as CRLF, UTF-16 or JSON | | the repeat by name |

The CNI plug-in left nothing behind after concurrent, repeated, refused or killed calls. The libvirt hook's calls were replayed through the API. Routing with third-party switches was not tested.

The switch now asks for the attachments again at a first status that is serving, which removes the `final_mismatches` of that scenario from all 30 timing streams. It costs one more exchange of digests per session.
