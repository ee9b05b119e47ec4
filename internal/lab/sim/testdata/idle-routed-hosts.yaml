# Most VMs send nothing for five address timeouts, and a switch then fails. They stay in the tables, and routed flows reach them.
seed: 1
topology: {sites: 1, reflectors_per_site: 1, switches: 4, racks: 4, segments: 4, segments_per_network: [2, 2], vms: 40, unmanaged_vms: 0.5, address_timeout: 1s}
load: {duration: 9s, moves_per_second: 0, churn_per_second: 0, unicast_pps: 0, broadcast_pps: 0, routed_unicast: 1}
faults:
  - {at: 7s, action: kill, target: {role: switch, rack: 0, df: true}, for: 1s}
