# The routed reference scenario, with packets for VMs of other networks. None may arrive.
seed: 1
topology:
  sites: 12
  reflectors_per_site: 2
  switches: 1500
  racks: 3000
  links_per_rack: [2, 4]
  segments: 9000
  segments_per_network: [1, 8]
  vms: 1800000
  segment_size_zipf: 0.8
  site_affinity: 0.8
  large_racks: {count: 3, vms: 20000}
  unmanaged_vms: 0.5
  import: local
  site_rtt: 20ms
  address_timeout: 300s
load:
  duration: 60s
  moves_per_second: 400
  move_zipf: 0.8
  cross_site_moves: 0.1
  racing_moves: 0.05
  churn_per_second: 50
  unicast_pps: 5000
  routed_unicast: 0.5
  cross_network_pps: 20
  broadcast_pps: 20
faults:
  # One dead link strands 20,000 addresses.
  - {at: 5s, action: link_down, target: {role: link, rack: 0, count: 1}, for: 4s}
  - {at: 12s, action: link_blackhole, target: {role: link, rack: 1, df: true}, for: 4s}
  # A reflector resyncs from nothing while links and switches fail.
  - {at: 20s, action: kill, target: {role: reflector, site: 0, count: 1}, for: 2s, disk: empty}
  - {at: 22300ms, action: link_down, target: {role: link, rack: 2, count: 1}, for: 4s}
  - {at: 23s, action: kill, target: {role: switch, site: 0, count: 1}, for: 5s}
  # Re-election while the previous designated forwarder is still alive.
  - {at: 35s, action: pause, target: {role: switch, rack: 1, df: true}, for: 2s, repeat: 2, every: 5s}
  - {at: 46s, action: partition, target: {role: switch, rack: 0, df: true}, plane: control, for: 6s}
