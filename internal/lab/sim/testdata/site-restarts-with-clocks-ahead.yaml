# A site restarted wholly beyond a partition with wall clocks 10 minutes ahead, and its unmanaged moves were misordered.
seed: 1
topology: {sites: 2, reflectors_per_site: 2, switches: 6, racks: 6, links_per_rack: [2, 3], segments: 3, vms: 40, unmanaged_vms: 1, site_rtt: 20ms}
load: {duration: 6s, moves_per_second: 40, cross_site_moves: 0.5, racing_moves: 0.05, churn_per_second: 2, unicast_pps: 5, broadcast_pps: 5}
faults:
  - {at: 200ms, action: partition, target: {role: any, site: 1}, for: 5s}
  - {at: 300ms, action: clock_skew, target: {role: any, site: 1}, offset: 10m}
  - {at: 500ms, action: kill, target: {role: any, site: 1}, for: 300ms, disk: empty}
