# Every switch of a rack dies, for less and then for more than the address timeout.
seed: 1
topology:
  sites: 2
  reflectors_per_site: 2
  switches: 6
  racks: 6
  links_per_rack: [2, 2]
  segments: 6
  vms: 120
  unmanaged_vms: 0.5
  site_rtt: 10ms
  address_timeout: 3s
load:
  duration: 10s
  moves_per_second: 10
  move_zipf: 0.8
  cross_site_moves: 0.3
  racing_moves: 0.1
  churn_per_second: 2
  unicast_pps: 20
  broadcast_pps: 5
faults:
  - {at: 500ms, action: kill, target: {role: switch, rack: 0}, for: 1s}
  - {at: 4s, action: kill, target: {role: switch, rack: 0}, for: 5s}
