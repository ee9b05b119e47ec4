package daemon

import (
	"cmp"
	"math/rand/v2"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/edge"
	"bilvane.example/evpn/internal/link/mtu"
	"bilvane.example/evpn/internal/sys/seal"
)

const (
	// A size probe is sent each sizeProbeInterval, so random loss does not look like a limit. Their sum exceeds three round trips between regions.
	sizeProbeCount, sizeProbeInterval = 20, 25 * time.Millisecond
	// udpOverhead is the size of the IPv4 and UDP headers.
	udpOverhead = 28
)

// probeSize serves api.ProbeSize.
func (process *process) probeSize(prober *edge.SizeProber, request api.SizeProbeRequest) (result api.SizeProbeResult, err error) {
	smallID, largeID := rand.Uint64(), rand.Uint64()
	result.UnderlaySize = request.Size + mtu.Overhead
	for round := 0; err == nil && !result.IsPassed && round <= sizeProbeCount; round++ {
		if round > 0 {
			time.Sleep(sizeProbeInterval)
		}
		_, err = callOnLoop(process, func(fabric.Instant) (api.Empty, error) {
			result.IsPassed = prober.IsAnswered(largeID)
			result.IsReachable = result.IsPassed || prober.IsAnswered(smallID)
			length := result.UnderlaySize - udpOverhead
			if process.sealing.GetStatus().Mode != string(config.SealingOff) {
				length -= seal.Overhead
			}
			// The sizes alternate, because the driver would batch two datagrams, and a packet filter may drop a batch as a whole.
			if round%2 == 1 {
				return api.Empty{}, prober.SendProbe(request, smallID, mtu.MinSizeProbeLength)
			}
			return api.Empty{}, prober.SendProbe(request, largeID, length)
		})
	}
	return result, cmp.Or(err, process.driver.Do(func(fabric.Instant) {
		prober.EndProbe(smallID)
		prober.EndProbe(largeID)
	}))
}
