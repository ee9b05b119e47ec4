# A saturated host paced one large rack's announcements as if they had spent the whole host's budget.
seed: 1
topology: {sites: 1, switches: 4, racks: 4, vms: 4400, segments: 4, large_racks: {count: 1, vms: 4000}, unmanaged_vms: 0.5, address_timeout: 2s}
load: {duration: 6s}
faults: [{at: 100ms, action: link_down, target: {role: rack, rack: 0}, for: 5800ms}]
saturation: [{at: 0s, run_queue: 10}]
