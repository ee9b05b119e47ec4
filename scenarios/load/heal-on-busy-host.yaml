# taskset -c 0-3 evpn lab run scenarios/load/heal-on-busy-host.yaml. It must saturate its 4 cores.
# One site is partitioned for long enough to close its sessions.
seed: 11
topology:
  sites: 4
  reflectors_per_site: 2
  switches: 64
  racks: 160
  links_per_rack: [2, 4]
  segments: 6000
  vms: 120000
  segment_size_zipf: 1.1
  site_affinity: 0.6
  unmanaged_vms: 0.2
  site_rtt: 50ms
load:
  duration: 20s
  moves_per_second: 1500
  cross_site_moves: 0.4
  churn_per_second: 700
  unicast_pps: 1500
  broadcast_pps: 10
faults:
  - {at: 1s, action: partition, target: {role: any, site: 3}, for: 2800ms, repeat: 4, every: 4700ms}
