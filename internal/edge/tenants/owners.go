package tenants

import "bilvane.example/evpn/api/fabric"

// ipv4Owner is an entry of the index of Address.IP: the MAC that took the IP last, and sharedFlag.
type ipv4Owner fabric.MAC

// sharedFlag means that two live addresses have had the IP at the same time.
const sharedFlag ipv4Owner = 1 << 63

func (owner ipv4Owner) getMAC() fabric.MAC { return fabric.MAC(owner &^ sharedFlag) }

// getOwner requires the index. That of a table which was large at the first lookup has only the IPs that were looked up or have changed.
func (tenant *Segment) getOwner(ip fabric.IPv4) ipv4Owner {
	entry := tenant.owners[ip]
	if entry == 0 && tenant.hasSparseOwners {
		for _, record := range tenant.AppendOwners(nil, ip) {
			entry = ipv4Owner(record.MAC) | min(entry, 1)*sharedFlag
			tenant.owners[ip] = entry
		}
	}
	return entry
}

// addOwner returns the MAC that the index had for ip, or zero.
func (tenant *Segment) addOwner(mac fabric.MAC, ip fabric.IPv4) (previous fabric.MAC) {
	current := tenant.getOwner(ip)
	next := ipv4Owner(mac) | current&sharedFlag
	if previous = current.getMAC(); previous != 0 && previous != mac {
		if rival, _ := tenant.Get(previous); rival.IP == ip {
			next |= sharedFlag
		}
	}
	tenant.owners[ip] = next
	return previous
}

// buildOwnerIndex leaves a large table to its own index, which has no order but is built several times faster.
func (tenant *Segment) buildOwnerIndex() {
	tenant.hasSparseOwners = tenant.CountLive() > maxScannedCount
	if tenant.hasSparseOwners {
		tenant.owners = map[fabric.IPv4]ipv4Owner{}
		return
	}
	tenant.owners = make(map[fabric.IPv4]ipv4Owner, tenant.CountLive())
	tenant.VisitIPs(func(mac fabric.MAC, ip fabric.IPv4) { tenant.addOwner(mac, ip) })
}

// FindOwner returns the live address that took ip last, or the zero value.
func (tenant *Segment) FindOwner(ip fabric.IPv4) (owner fabric.Address, isShared bool) {
	if ip == 0 {
		return owner, false
	}
	if tenant.owners == nil {
		tenant.buildOwnerIndex()
	}
	entry := tenant.getOwner(ip)
	if owner, _ = tenant.Get(entry.getMAC()); owner.IP != ip {
		owner = fabric.Address{}
	}
	return owner, entry&sharedFlag != 0
}

// ResolveIP returns the owner of ip and its location, which is fabric.NoRack unless the records agree.
func (tenant *Segment) ResolveIP(ip fabric.IP) (binding fabric.Binding, location fabric.RackID) {
	indexed, isShared := tenant.FindOwner(ip.ToIPv4())
	binding, isBound := tenant.Bindings.Get(ip)
	switch {
	case !isBound && !isShared:
		return fabric.Binding{MAC: indexed.MAC}, indexed.Location()
	case !isBound || binding.IsWithdrawn() || indexed.MAC != binding.MAC && indexed.Sequence > binding.Sequence:
		return fabric.Binding{}, fabric.NoRack
	}
	owner, _ := tenant.Get(binding.MAC)
	return binding, owner.Location()
}

// IndexAddress updates an existing index for a record that is about to be merged. It reports whether the record takes its IP from another MAC.
func (tenant *Segment) IndexAddress(record *fabric.Address) (hasNewOwner bool) {
	return tenant.owners != nil && record.IP != 0 && tenant.replaceOwner(record)
}

func (tenant *Segment) replaceOwner(record *fabric.Address) (hasNewOwner bool) {
	if current, _ := tenant.Get(record.MAC); record.IP == current.IP || !record.Supersedes(&current) {
		return false
	}
	previous := tenant.addOwner(record.MAC, record.IP)
	if len(tenant.owners) > 2*tenant.CountLive()+64 {
		// Most entries are of addresses that are gone.
		tenant.owners = nil
	}
	return previous != 0 && previous != record.MAC
}

// HasOtherOwner reports whether the index has ip for another MAC than mac, or as shared. It does not build the
// index, which would cost its memory in every tenant segment in which a VM boots.
func (tenant *Segment) HasOtherOwner(ip fabric.IPv4, mac fabric.MAC) bool {
	if tenant.owners == nil {
		return false
	}
	indexed := tenant.getOwner(ip)
	return indexed != 0 && indexed != ipv4Owner(mac)
}

// HasOwnerIndex reports whether some lookup of an IPv4 address has built the index.
func (tenant *Segment) HasOwnerIndex() bool { return tenant.owners != nil }
