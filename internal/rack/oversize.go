package rack

import (
	"fmt"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/link/mtu"
)

func (bridge *bridge) isOversize(frame []byte) bool {
	return len(frame) > mtu.GetMaxFrameSize(bridge.host.underlayMTU)
}

// CheckPortMTU returns an error if the TAP device with name would send frames that do not fit the underlay.
func (host *Host) CheckPortMTU(name string, portMTU int) error {
	if limit := mtu.GetGuestMTU(host.underlayMTU); portMTU > limit {
		return fmt.Errorf("TAP device %s has MTU %d, the maximum is %d: run 'ip link set %[1]s mtu %[3]d', or raise underlay_mtu to %[4]d (at most %[5]d)",
			name, portMTU, limit, portMTU+mtu.Overhead, config.MaxUnderlayMTU)
	}
	return nil
}

// rejectOversize drops a port's frame, whose source address has been verified. The limit applies inside the
// rack too, so that a migration does not change the path MTU.
func (bridge *bridge) rejectOversize(now fabric.Instant, port *attachedPort, frame []byte) {
	bridge.host.counters.countPortDrop(port, api.DropFrameSize)
	if reply := bridge.oversize.ReportWithinLimits(now, bridge.host.environment.Logger, bridge.host.underlayMTU, port.key.VNI, frame, &port.oversize); len(reply) > 0 {
		bridge.writeToPort(port, reply)
	}
}
