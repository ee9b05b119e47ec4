# Switches send their routes late or are paused while VMs move away and back.
seed: 1
topology:
  sites: 1
  reflectors_per_site: 2
  switches: 4
  racks: 3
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
  racing_moves: 0.5
  unicast_pps: 20
  broadcast_pps: 5
faults:
  - {at: 200ms, action: impair, target: {role: switch, rack: 0}, delay: 100ms}
  - {at: 1s, action: pause, target: {role: switch, count: 1}, for: 700ms, repeat: 3, every: 1200ms}
