# Every switch imports 90,000 tenant segments, and offers them to a reflector that has restarted empty.
seed: 1
topology:
  sites: 4
  reflectors_per_site: 2
  switches: 40
  racks: 80
  segments: 90000
  vms: 180000
  import: all
  site_rtt: 20ms
load:
  duration: 20s
  moves_per_second: 400
faults:
  - {at: 5s, action: kill, target: {role: reflector, site: 0, count: 1}, for: 2s, disk: empty}
  - {at: 12s, action: kill, target: {role: switch, site: 0, count: 1}, for: 2s}
