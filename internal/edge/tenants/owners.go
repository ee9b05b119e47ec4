package tenants

import "bilvane.example/evpn/api/fabric"

// ResolveIP returns the undisputed owner of ip and its location, or else zero values. The binding has only its MAC if it stands for Address.IP.
func (tenant *Segment) ResolveIP(ip fabric.IP) (binding fabric.Binding, location fabric.RackID) {
	owner := tenant.FindIPOwner(ip)
	if !owner.IsUndisputed {
		return fabric.Binding{}, fabric.NoRack
	}
	owner.Binding.MAC = owner.MAC
	return owner.Binding, owner.Location
}
