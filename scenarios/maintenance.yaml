# A load without faults, for rehearsing maintenance under the checker:
#   evpn lab run scenarios/maintenance.yaml --during 'evpn restart --all'
seed: 1
topology:
  sites: 2
  reflectors_per_site: 2
  switches: 16
  racks: 32
  segments: 96
  vms: 10000
  segment_size_zipf: 0.8
  site_affinity: 0.8
  unmanaged_vms: 0.5
  site_rtt: 20ms
load:
  duration: 30s
  moves_per_second: 100
  move_zipf: 0.8
  cross_site_moves: 0.1
  racing_moves: 0.05
  churn_per_second: 10
  unicast_pps: 2000
  broadcast_pps: 20
