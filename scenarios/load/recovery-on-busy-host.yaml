# taskset -c 0-3 evpn lab run scenarios/load/recovery-on-busy-host.yaml. It must saturate its 4 cores.
# All reflectors restart, and those of one site return later without a store.
seed: 33
topology:
  sites: 4
  reflectors_per_site: 2
  switches: 80
  racks: 185
  links_per_rack: [2, 4]
  segments: 2500
  vms: 180000
  segment_size_zipf: 1.0
  site_affinity: 0.6
  unmanaged_vms: 0.3
  site_rtt: 30ms
load:
  duration: 20s
  moves_per_second: 600
  cross_site_moves: 0.2
  churn_per_second: 300
  unicast_pps: 1500
faults:
  - {at: 1s, action: kill, target: {role: reflector, site: 1}, for: 12600ms, disk: empty}
  - {at: 1100ms, action: kill, target: {role: reflector}, for: 10s, disk: keep}
