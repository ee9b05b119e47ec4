package reflector

import (
	"errors"
	"fmt"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/replication/replica"
)

// ErrQuarantined is the cause of an incomplete table that no recovery ends.
var ErrQuarantined = errors.New("quarantined after repeated crashes")

// checkQuarantine is that part of CheckComplete.
func (r *Reflector) checkQuarantine(vni fabric.VNI) error {
	for _, segment := range r.server.ListQuarantined() {
		if vni == 0 || vni == segment.VNI {
			return fmt.Errorf("%w: VNI %d is %w", node.ErrNotReady, segment.VNI, ErrQuarantined)
		}
	}
	return nil
}

// SetCrashes precedes the first input. It quarantines the tenant segments in which earlier processes have crashed twice.
func (r *Reflector) SetCrashes(crashes []replica.Input) {
	r.server.SetCrashes(crashes)
	for _, segment := range r.server.ListQuarantined() {
		r.logger.Error("tenant segment quarantined after repeated crashes on its records", "peer", segment.Peer, "vni", segment.VNI)
	}
}

// GetCurrentInput returns the record whose application has caused the current panic, if one has.
func (r *Reflector) GetCurrentInput() (input replica.Input, isApplying bool) {
	return r.server.GetCurrentInput()
}

func listQuarantineReasons(server *replica.Server) (reasons api.Reasons) {
	for _, segment := range server.ListQuarantined() {
		reasons = append(reasons, api.Reason{Kind: api.ReasonSegmentQuarantined, Peer: segment.Peer, VNI: segment.VNI})
	}
	return reasons
}
