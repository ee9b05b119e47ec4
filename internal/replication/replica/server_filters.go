package replica

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
)

// A switch that imports a tenant segment on demand gets only the changes that it would keep: those of the keys that it has asked
// for or been answered with, those of its racks, those that give a rack its first address, and every binding.

// keyFilter holds hashes of the MACs and IPv4 addresses of one such import. A collision costs one needless change.
type keyFilter struct {
	hashes map[uint32]struct{}
}

func hashFilterKey(value uint64) uint32 { return uint32(value * hashMultiplier >> 32) }

func hashFilterIP(ip fabric.IPv4) uint32 { return hashFilterKey(1<<48 | uint64(ip)) }

func (filter *keyFilter) addKeys(keys *wire.Keys) {
	for _, mac := range keys.MACs {
		filter.hashes[hashFilterKey(uint64(mac))] = struct{}{}
	}
	for _, ip := range keys.IPs {
		filter.hashes[hashFilterIP(ip.ToIPv4())] = struct{}{}
	}
}

func (filter *keyFilter) contains(record *fabric.Address) bool {
	if _, hasMAC := filter.hashes[hashFilterKey(uint64(record.MAC))]; hasMAC || record.IP == 0 {
		return hasMAC
	}
	_, hasIP := filter.hashes[hashFilterIP(record.IP)]
	return hasIP
}

// resetFilter starts an empty filter of vni if the switch imports on demand. An answer for every key must follow.
func (p *Peer) resetFilter(vni fabric.VNI) {
	if p.policy.IsOnDemand {
		p.filters.Set(vni, &keyFilter{hashes: map[uint32]struct{}{}})
	}
}

// addToFilter follows a request for keys, or its answer found. An oversized filter is dropped, and the switch gets every change.
func (p *Peer) addToFilter(keys *wire.Keys, found *foundRecords) {
	filter := p.filters.Get(keys.VNI)
	if filter == nil {
		return
	}
	filter.addKeys(keys)
	for _, records := range [...][]fabric.Address{found.addresses, found.owners} {
		for index := range records {
			filter.hashes[hashFilterKey(uint64(records[index].MAC))] = struct{}{}
			if p.Racks.Contains(records[index].Rack) {
				filter.hashes[hashFilterIP(records[index].IP)] = struct{}{}
			}
		}
	}
	if len(filter.hashes) > maxFilterSize {
		p.filters.Delete(keys.VNI)
	}
}

// maxFilterSize bounds the memory of one filter to about 10 MB.
const maxFilterSize = 1 << 20

// isFilteredOut reports whether the switch, which subscribes to the tenant segment of entry, does not need it.
func (p *Peer) isFilteredOut(entry *change) bool {
	if p.filters.Count() == 0 || entry.binding != nil || entry.mayAddRack {
		return false
	}
	filter := p.filters.Get(entry.address.VNI)
	return filter != nil && !p.Racks.Contains(entry.address.Rack) && !filter.contains(&entry.address)
}
