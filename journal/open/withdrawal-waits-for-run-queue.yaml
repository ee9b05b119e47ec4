# Each node defers a detection by its own sample of the run queue. So the detections of one paused switch can be over 500 ms apart.
seed: 3
topology: {sites: 2, reflectors_per_site: 2, switches: 6, racks: 6, segments: 2, vms: 24, site_rtt: 20ms}
load: {duration: 4s}
faults: [{at: 500ms, action: pause, target: {role: switch, index: 0}, for: 3s}]
saturation: [{at: 0s, run_queue: 24}]
