package tenants

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/edge/links"
)

// The address of a prepared migration counts against limits.addresses_per_rack of its destination from the start.
// Otherwise the rack could fill meanwhile, and refuse a guest that has already left its old rack.

type reservationKey struct {
	key  fabric.Key
	rack fabric.RackID
}

// reservation refers to the counters that it has raised, which may since have left the switch.
type reservation struct {
	link   *links.Link
	tenant *Segment
}

// ReserveAddress keeps room for mac in the rack of l, unless that is full or has the address. The reservation lasts
// until the address enters the rack, or until ReleaseAddress.
func (s *Set) ReserveAddress(l *links.Link, tenant *Segment, mac fabric.MAC) {
	key := fabric.Key{VNI: tenant.VNI(), MAC: mac}
	if record, _ := tenant.Get(mac); record.Location() == l.Rack || !s.hasRoom(l, tenant, mac) {
		return
	}
	s.ReleaseAddress(l.Rack, key)
	if s.reservations == nil {
		s.reservations = map[reservationKey]reservation{}
	}
	s.reservations[reservationKey{key, l.Rack}] = reservation{l, tenant}
	l.Usage.ReservationCount++
	tenant.reservationCount++
}

// ReleaseAddress ends the reservation of key in rack, if there is one.
func (s *Set) ReleaseAddress(rack fabric.RackID, key fabric.Key) {
	if released, isFound := s.reservations[reservationKey{key, rack}]; isFound {
		delete(s.reservations, reservationKey{key, rack})
		released.link.Usage.ReservationCount--
		released.tenant.reservationCount--
	}
}

// hasRoom reports whether limits.addresses_per_rack lets mac enter the rack of l.
func (s *Set) hasRoom(l *links.Link, tenant *Segment, mac fabric.MAC) bool {
	if l.Usage.AddressCount+l.Usage.ReservationCount < s.getAddressLimit(tenant) {
		return true
	}
	_, isReserved := s.reservations[reservationKey{fabric.Key{VNI: tenant.VNI(), MAC: mac}, l.Rack}]
	return isReserved
}
