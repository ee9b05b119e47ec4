package links

import (
	"time"

	"bilvane.example/evpn/api/fabric"
)

// maxUnheardCount BFD packets take about 1 s at the default interval. No supported delay keeps a rack from hearing a switch
// for as long, and neither does a loss that lets as many of the rack's own packets pass.
// maxUnmeasuredUnheardCount takes about 5 s, which is over ten times the longest supported round trip.
const maxUnheardCount, maxUnmeasuredUnheardCount = 24, 5 * 24

// oneWayDetector follows a rack's reports that it does not hear the switch. Those describe the present only while the link
// has its last measured delay. An interruption may be a rise of that delay, after which they can outlast a repair.
type oneWayDetector struct {
	// receivedAt is the arrival of the last BFD packet.
	receivedAt fabric.Instant
	// isDelayShort is false if the delay of the link is unknown or long.
	isDelayShort bool
	// unheardCount counts the consecutive reports, up to maxUnmeasuredUnheardCount.
	unheardCount uint8
}

// recordHeard follows a BFD packet in which the rack hears the switch.
func (d *oneWayDetector) recordHeard(now fabric.Instant, isDelayShort bool) {
	*d = oneWayDetector{receivedAt: now, isDelayShort: isDelayShort}
}

// recordUnheard follows any other BFD packet.
func (d *oneWayDetector) recordUnheard(now fabric.Instant, detectionTime time.Duration) {
	if now.Sub(d.receivedAt) > detectionTime {
		*d = oneWayDetector{}
	}
	d.receivedAt, d.unheardCount = now, min(d.unheardCount+1, maxUnmeasuredUnheardCount)
}

func (d *oneWayDetector) isDetected() bool {
	return d.isDelayShort && d.unheardCount >= maxUnheardCount || d.unheardCount == maxUnmeasuredUnheardCount
}
