package peering

import (
	"encoding/binary"
	"errors"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
	"bilvane.example/evpn/internal/link/session"
)

const (
	rackIDSize = 4
	// maxRejectedRacks keeps the NOTIFICATION below 4,096 bytes.
	maxRejectedRacks = 1000
)

// RejectRacks closes the session of a switch whose Hello has the forbidden racks, and returns the cause.
func (p *Peering) RejectRacks(racks []fabric.RackID) error {
	notification := bgp.NewNotification(bgp.CeaseRejected, "rack %d is not among the racks of switch %v", racks[0], p.Peer().RouterID)
	for _, rack := range racks[:min(len(racks), maxRejectedRacks)] {
		notification.Data = binary.BigEndian.AppendUint32(notification.Data, uint32(rack))
	}
	p.Close(notification)
	return notification
}

// ListRejectedRacks returns the racks of the peer's RejectRacks, if that is the cause of a session's end.
func ListRejectedRacks(cause error) (racks []fabric.RackID) {
	if received, isReceived := errors.AsType[*session.PeerError](cause); isReceived && received.Notification.Code == bgp.CeaseRejected {
		for data := received.Notification.Data; len(data) >= rackIDSize; data = data[rackIDSize:] {
			racks = append(racks, fabric.RackID(binary.BigEndian.Uint32(data)))
		}
	}
	return racks
}
