# A rise of the delay by 115 ms failed every session, and the new ones were too slow for the moves meanwhile.
seed: 1
topology: {sites: 1, switches: 6, racks: 8, segments: 30, vms: 120, unmanaged_vms: 0.5, site_rtt: 0ms}
load: {duration: 3s, moves_per_second: 40, racing_moves: 0.05, cross_site_moves: 0.3, unicast_pps: 5, broadcast_pps: 1}
faults: [{at: 500ms, action: impair, target: {role: any, site: 0}, for: 2s, delay: 115ms}]
