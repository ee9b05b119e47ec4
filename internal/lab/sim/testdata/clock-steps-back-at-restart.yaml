# The only reflector restarts behind a one-way delay, so fabric time steps back by it. A running switch kept its earlier bounds, and numbered stays ahead of a restarted switch.
seed: 1
topology: {sites: 1, reflectors_per_site: 1, switches: 4, racks: 8, links_per_rack: [1, 1], segments: 1, vms: 10, unmanaged_vms: 1}
load: {duration: 8s, moves_per_second: 60, racing_moves: 0.5, unicast_pps: 5, broadcast_pps: 5}
faults:
    - {at: 500ms, action: impair, target: {role: switch, index: [2, 3]}, for: 7s, delay: 139ms}
    - {at: 500ms, action: kill, target: {role: switch, index: [0, 1]}, for: 4.5s, disk: keep}
    - {at: 600ms, action: kill, target: {role: reflector}, for: 400ms, disk: keep}
