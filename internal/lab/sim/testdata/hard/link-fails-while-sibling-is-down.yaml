# A switch restarts after its sibling's link has failed, so it never received that withdrawal.
seed: 1
topology:
  sites: 2
  reflectors_per_site: 2
  switches: 4
  racks: 4
  links_per_rack: [2, 2]
  segments: 6
  vms: 120
  unmanaged_vms: 0.5
  site_rtt: 10ms
load:
  duration: 14s
  moves_per_second: 2
  move_zipf: 0.8
  cross_site_moves: 0.3
  racing_moves: 0.1
  churn_per_second: 2
  unicast_pps: 20
  broadcast_pps: 5
faults:
  - {at: 200ms, action: kill, target: {role: switch, index: 2}, for: 1s}
  - {at: 700ms, action: link_down, target: {role: link, rack: 0, index: 0}}
