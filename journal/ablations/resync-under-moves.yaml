# VMs move while the only reflector of a site fetches 60,000 addresses and a switch fetches its table.
topology: {sites: 2, reflectors_per_site: 1, switches: 4, racks: 8, links_per_rack: [2, 2], segments: 20, vms: 60000, site_rtt: 20ms}
load: {duration: 3s, moves_per_second: 200, cross_site_moves: 0.5}
faults:
  - {at: 200ms, action: kill, target: {role: reflector, site: 0}, for: 300ms, disk: empty}
  - {at: 200ms, action: kill, target: {role: switch, index: 1}, for: 300ms}
