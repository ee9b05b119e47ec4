# The only reflector restarts empty, and the switches of one rack reconnect 3 s later.
seed: 1
topology:
  sites: 1
  reflectors_per_site: 1
  switches: 6
  racks: 6
  links_per_rack: [2, 2]
  segments: 6
  vms: 120
  unmanaged_vms: 0.5
load:
  duration: 6s
  move_zipf: 0.8
  cross_site_moves: 0.3
  racing_moves: 0.1
  unicast_pps: 300
  broadcast_pps: 5
faults:
  - {at: 500ms, action: kill, target: {role: reflector}, for: 500ms, disk: empty}
  - {at: 500ms, action: partition, target: {role: switch, rack: 0}, plane: control, for: 3500ms}
