package session

import (
	"errors"
	"slices"

	"bilvane.example/evpn/internal/bgp"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/wire"
)

// A peer of the previous release skips a message with revisions, and would still acknowledge the Barrier, Marker or
// Progress behind it. No record without a revision is equivalent, so the session ends in the place of that message.

// ErrOutdatedPeer is why a session has ended, or is refused, whose peer cannot decode a record that it needs.
var ErrOutdatedPeer = errors.New("the peer runs an older release, which cannot decode addresses with a revision: upgrade it")

// IsPeerOutdated reports whether Send has closed the session because of ErrOutdatedPeer.
func (session *Session) IsPeerOutdated() bool { return session.isPeerOutdated }

// closeIfUndecodable reports whether the peer cannot decode message.
func (session *Session) closeIfUndecodable(message wire.Message) bool {
	if session.peer.HasRevisions {
		return false
	}
	addresses, isAddresses := message.(*wire.Addresses)
	if !isAddresses || !slices.ContainsFunc(addresses.Records, func(record fabric.Address) bool { return record.Revision != 0 }) {
		return false
	}
	session.isPeerOutdated = true
	session.Close(bgp.NewNotification(bgp.CeaseRejected, "%v", ErrOutdatedPeer))
	return true
}
