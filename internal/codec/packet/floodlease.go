package packet

import "time"

// FloodLeaseDuration is the validity of a KindFloodLease. The switch counts it from the time of its request, and the
// rack from the arrival of that request, so the lease ends at the switch first.
const FloodLeaseDuration = 300 * time.Millisecond
