package table

import (
	"cmp"

	"bilvane.example/evpn/api/fabric"
)

// IPOwner is what the records of a table say about one IP. It depends on those alone, and not on the order of their merges (journal/ip-owner-function.md).
type IPOwner struct {
	// MAC is the live address to which the packets for the IP go, and Location its rack. Both are zero if no live address claims it.
	MAC      fabric.MAC
	Location fabric.RackID
	// IsUndisputed means that no record casts doubt on MAC. Otherwise only a probe shows who has the IP.
	IsUndisputed bool
	// Binding is the record of the IP, which may be a tombstone, or the zero value.
	Binding fabric.Binding
	// Route is the live address with the latest claim time among the RouteCount that have the IP as Address.IP.
	Route      fabric.Address
	RouteCount int
}

// FindIPOwner applies the first of these rules that names a live address:
//
//  1. A live binding, which a guest has confirmed. A migration renews an address without confirming its IP, so a later one only disputes that.
//  2. The later of Route and a withdrawn binding. A paused guest loses its binding, but a bridged sender would still have its MAC.
//
// An address is undisputed only as the single record of its IP.
func (s *Segment) FindIPOwner(ip fabric.IP) (owner IPOwner) {
	routes := s.AppendOwners(make([]fabric.Address, 0, 2), ip.ToIPv4())
	for index := range routes {
		route := &routes[index]
		if cmp.Or(cmp.Compare(route.GetClaimTime(), owner.Route.GetClaimTime()), cmp.Compare(route.MAC, owner.Route.MAC)) > 0 {
			owner.Route = *route
		}
	}
	binding, isBound := s.Bindings.Get(ip)
	owner.MAC, owner.Location, owner.IsUndisputed = owner.Route.MAC, owner.Route.Rack, len(routes) == 1 && !isBound
	if owner.Binding, owner.RouteCount = binding, len(routes); !isBound {
		return owner
	}
	isLatest := owner.Route.MAC == binding.MAC || fabric.Sequence(owner.Route.GetClaimTime()) <= binding.Sequence
	if location, _ := s.GetLocation(binding.MAC); location != fabric.NoRack && (isLatest || !binding.IsWithdrawn()) {
		owner.MAC, owner.Location, owner.IsUndisputed = binding.MAC, location, isLatest && !binding.IsWithdrawn()
	}
	return owner
}

// HasRival reports whether a record names another MAC than mac.
func (owner *IPOwner) HasRival(mac fabric.MAC) bool {
	return owner.RouteCount > 1 || cmp.Or(owner.Route.MAC, mac) != mac || cmp.Or(owner.Binding.MAC, mac) != mac
}

// IsLatestClaim reports whether MAC has a live record of the IP, and no other MAC has a later one. The address of a binding may be on its way.
func (owner *IPOwner) IsLatestClaim() bool {
	binding := &owner.Binding
	isOvertaken := binding.MAC != owner.MAC && !binding.IsWithdrawn() && binding.Sequence > fabric.Sequence(owner.Route.GetClaimTime())
	return owner.IsUndisputed || owner.MAC != 0 && owner.MAC == owner.Route.MAC && !isOvertaken
}
