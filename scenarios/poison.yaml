# One VM's record crashes every reflector that applies it. Its rack goes on announcing it, and the other tenants' VMs go on moving.
seed: 1
topology:
  sites: 2
  reflectors_per_site: 2
  switches: 8
  racks: 16
  links_per_rack: [2, 4]
  segments: 20
  vms: 4000
  unmanaged_vms: 0.5
  site_rtt: 10ms
load:
  duration: 22s
  moves_per_second: 50
  unicast_pps: 200
  broadcast_pps: 5
faults:
  - {at: 1s, action: poison, target: {role: rack, rack: 0}, for: 20s}
