# Managed VMs send frames while they race between racks and past paused switches.
topology: {sites: 2, reflectors_per_site: 1, switches: 4, racks: 4, links_per_rack: [2, 2], segments: 2, vms: 24, site_rtt: 20ms}
load: {duration: 3s, moves_per_second: 20, move_zipf: 1, cross_site_moves: 0.5, racing_moves: 0.5, unicast_pps: 500}
faults:
  - {at: 500ms, action: pause, target: {role: switch, count: 1}, for: 120ms, repeat: 8, every: 300ms}
