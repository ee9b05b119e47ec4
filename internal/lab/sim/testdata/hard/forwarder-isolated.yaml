# The designated forwarder loses every reflector and its siblings, but keeps its link and its other tunnels.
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
  duration: 4s
  moves_per_second: 10
  move_zipf: 0.8
  cross_site_moves: 0.3
  racing_moves: 0.1
  churn_per_second: 2
  unicast_pps: 20
  broadcast_pps: 200
faults:
  - {at: 500ms, action: partition, target: {role: switch, index: 0}, plane: control, for: 2s}
  - {at: 500ms, action: partition, target: {role: switch, index: 0}, from: {role: switch, index: 2}, for: 2s}
