package rack

import "bilvane.example/evpn/api/fabric"

// AdmittedFlow is the sender of a frame that has passed every rule of its port. It is zero after any other frame, and with an egress rate.
// The segments of one offloaded frame have the same addresses, so only the first needs those rules (journal/tap-offload.md).
type AdmittedFlow struct {
	bridge *bridge
	rack   *rack
	port   *attachedPort
	source *vm
}

// ForwardSegment takes a later TCP segment of the offloaded frame whose first was admitted, before any other call of the Host.
// If it reports false, the caller passes frame to HandlePortFrame.
func (flow *AdmittedFlow) ForwardSegment(now fabric.Instant, frame []byte) (isForwarded bool) {
	if flow.bridge == nil {
		return false
	}
	flow.port.traffic.recordSent(now, frame)
	flow.bridge.forwardPortFrame(now, flow.rack, flow.port, flow.source, frame)
	return true
}
