# A few VMs move many times while their switches restart empty and one reflector delivers routes late.
seed: 1
topology:
  sites: 2
  reflectors_per_site: 2
  switches: 6
  racks: 6
  links_per_rack: [2, 2]
  segments: 2
  vms: 24
  unmanaged_vms: 0.5
  site_rtt: 10ms
load:
  duration: 5s
  moves_per_second: 40
  move_zipf: 1.2
  cross_site_moves: 0.3
  racing_moves: 0.1
  unicast_pps: 20
  broadcast_pps: 5
faults:
  - {at: 200ms, action: impair, target: {role: reflector, index: 0}, delay: 100ms}
  - {at: 1500ms, action: kill, target: {role: switch, count: 1}, for: 300ms, repeat: 3, every: 1s}
