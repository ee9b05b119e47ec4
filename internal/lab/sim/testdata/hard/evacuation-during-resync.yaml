# A rack of 20,000 VMs is evacuated while a reflector and a switch resynchronize.
seed: 1
topology:
  sites: 1
  reflectors_per_site: 2
  switches: 4
  racks: 4
  links_per_rack: [2, 2]
  segments: 6
  vms: 20100
  unmanaged_vms: 0.5
  site_rtt: 10ms
  large_racks: {count: 1, vms: 20000}
load:
  duration: 5s
  moves_per_second: 10
  move_zipf: 0.8
  cross_site_moves: 0.3
  racing_moves: 0.1
  churn_per_second: 2
  unicast_pps: 20
  broadcast_pps: 5
faults:
  - {at: 100ms, action: kill, target: {role: reflector, index: 0}, for: 500ms, disk: empty}
  - {at: 100ms, action: kill, target: {role: switch, rack: 1, count: 1}, for: 500ms}
  - {at: 500ms, action: evacuate, target: {role: rack, index: 0}, moves_per_second: 5000}
