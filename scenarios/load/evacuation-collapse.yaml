# Half of the racks are evacuated at once, under a load that takes under 60% of 3 cores.
# Run with `taskset` on 3 cores. Only late_moves may result.
seed: 1
topology: {sites: 2, reflectors_per_site: 2, switches: 100, racks: 200, segments: 600, vms: 140000, segment_size_zipf: 0.8, site_affinity: 0.8, unmanaged_vms: 0.5, site_rtt: 20ms}
load: {duration: 40s, moves_per_second: 400, move_zipf: 0, cross_site_moves: 0.1, racing_moves: 0.05, unicast_pps: 300}
faults:
  - {at: 3s, action: evacuate, target: {role: rack, count: 100}, moves_per_second: 0, for: 1s}
