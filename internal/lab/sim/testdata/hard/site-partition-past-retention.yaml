# A site is partitioned for four tombstone retention periods.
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
  tombstone_retention: 2s
  address_timeout: 2s
load:
  duration: 11s
  moves_per_second: 10
  move_zipf: 0.8
  cross_site_moves: 0.3
  racing_moves: 0.1
  churn_per_second: 5
  unicast_pps: 20
  broadcast_pps: 5
faults:
  - {at: 1s, action: partition, target: {role: any, site: 1}, for: 8s}
