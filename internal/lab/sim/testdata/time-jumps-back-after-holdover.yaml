# The racks have had no link for over 15 minutes, and every other node restarts with a wall clock that is an hour behind.
# A reflector with an old disk sets fabric time. The other returns later with higher numbers. It passes without the clock_skew.
seed: 1
topology: {sites: 1, reflectors_per_site: 2, switches: 2, racks: 10, segments: 1, vms: 200, unmanaged_vms: 1, address_timeout: 1h, tombstone_retention: 1h}
load: {duration: 17m45s, moves_per_second: 1, unicast_pps: 0, broadcast_pps: 0}
faults:
    - {at: 100s, action: link_down, target: {role: link}, for: 15m20s}
    - {at: 101s, action: clock_skew, target: {role: any}, offset: -1h}
    - {at: 102s, action: kill, target: {role: switch}, for: 15m13s}
    - {at: 102s, action: kill, target: {role: reflector, index: [0]}, for: 15m13s, disk: old}
    - {at: 102s, action: kill, target: {role: reflector, index: [1]}, for: 15m58s}
