package steering

import (
	"math"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
)

// stampPeriod is the number of values of a packet.Stamp other than zero.
const stampPeriod = math.MaxUint16

// LinkMonitor is the Monitor of either end of a rack link, whose requests are a packet.Stamp.
type LinkMonitor struct{ monitor Monitor }

func getMilliseconds(at fabric.Instant) int64 { return int64(at) / int64(time.Millisecond) }

// TakeStamp returns the stamp for a frame of frameSize that is sent at now, or zero if no request is due.
func (link *LinkMonitor) TakeStamp(now fabric.Instant, frameSize int) packet.Stamp {
	if !link.monitor.IsRequestDue(now) {
		return 0
	}
	milliseconds := getMilliseconds(now)
	link.monitor.RecordRequest(fabric.Instant(milliseconds*int64(time.Millisecond)), frameSize)
	return packet.Stamp(milliseconds%stampPeriod + 1)
}

// TakeProbeStamp returns the stamp for a request without a frame, or zero, and its packet.Packet.ProbeSize.
// A link is probed only while it is avoided or has had a recent loss: traffic alone may be too sparse to measure that.
func (link *LinkMonitor) TakeProbeStamp(now fabric.Instant) (stamp packet.Stamp, probeSize int) {
	if link.monitor.losses == 0 && link.GetHealth(now) == Healthy {
		return 0, 0
	}
	probeSize = link.monitor.GetProbeSize(now, 0)
	return link.TakeStamp(now, probeSize), probeSize
}

// Acknowledge applies a returned stamp. One that is later than every request is for an earlier process.
func (link *LinkMonitor) Acknowledge(now fabric.Instant, stamp packet.Stamp) {
	last := getMilliseconds(link.monitor.requestedAt)
	if age := (last + stampPeriod + 1 - int64(stamp)) % stampPeriod; stamp != 0 && age < stampPeriod/2 {
		link.monitor.Acknowledge(now, fabric.Instant((last-age)*int64(time.Millisecond)))
	}
}

// GetHealth returns the verdict at now.
func (link *LinkMonitor) GetHealth(now fabric.Instant) Health { return link.monitor.GetHealth(now, 0) }

// GetUnansweredTime is Monitor.GetUnansweredTime.
func (link *LinkMonitor) GetUnansweredTime() fabric.Instant { return link.monitor.GetUnansweredTime() }

// IsLossy is Monitor.IsLossy.
func (link *LinkMonitor) IsLossy(now fabric.Instant) bool { return link.monitor.IsLossy(now) }

// ForgetRequests follows a failure of the link. Its losses stay, because they also fail BFD from time to time.
func (link *LinkMonitor) ForgetRequests() { link.monitor.ForgetRequests() }
