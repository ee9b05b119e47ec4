# Each RARP invalidated the outstanding probe on links with a round trip of 220 ms.
seed: 1
topology: {sites: 2, switches: 6, racks: 8, segments: 6, vms: 60, unmanaged_vms: 1, site_rtt: 20ms}
load: {duration: 3s, moves_per_second: 60, move_zipf: 1.2, racing_moves: 0.3, cross_site_moves: 0.3, unicast_pps: 5, broadcast_pps: 1}
faults:
  - {at: 100ms, action: impair, target: {role: link, count: 12}, for: 2.8s, delay: 110ms}
