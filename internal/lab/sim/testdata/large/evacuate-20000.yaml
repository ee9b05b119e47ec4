# After the evacuation of 20,000 VMs at once, unmanaged VMs kept their old rack for good.
seed: 1
topology: {sites: 2, switches: 16, racks: 32, segments: 200, vms: 30000, large_racks: {count: 1, vms: 20000}, unmanaged_vms: 0.5, site_rtt: 20ms}
load: {duration: 12s, moves_per_second: 50, unicast_pps: 200}
faults: [{at: 1s, action: evacuate, target: {role: rack, index: 0}, moves_per_second: 0, for: 5s}]
