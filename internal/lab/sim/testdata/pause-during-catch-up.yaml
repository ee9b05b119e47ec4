# A reflector that was paused while it caught up listed the switches that had failed meanwhile.
seed: 1
topology: {sites: 2, reflectors_per_site: 1, switches: 6, racks: 9, segments: 8, vms: 144, site_rtt: 20ms}
load: {duration: 4s, unicast_pps: 20}
faults:
  - {at: 100ms, action: kill, target: {role: reflector, index: 1}, for: 1s, disk: old}
  - {at: 1229ms, action: pause, target: {role: reflector, index: 1}, for: 2259ms}
  - {at: 1310ms, action: pause, target: {role: switch, count: 2}, for: 3110ms}
