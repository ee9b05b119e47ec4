package replica

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
)

// A switch that imports a tenant segment on demand gets only the changes that it would keep: those of the keys that it has asked
// for or been answered with, those of its racks, those that give a rack its first address, and every binding.

// maxFilterSize bounds the memory of one filter to about 20 MB.
const maxFilterSize = 1 << 20

// keyHash stands for a MAC or an IPv4 address of one tenant segment. A collision costs one needless change.
type keyHash uint32

func hashMACKey(vni fabric.VNI, mac fabric.MAC) keyHash {
	return keyHash((uint64(mac) + uint64(vni)*hashMultiplier) * hashMultiplier >> 32)
}

func hashIPKey(vni fabric.VNI, ip fabric.IPv4) keyHash { return hashMACKey(vni, 1<<48|fabric.MAC(ip)) }

// keyCounts holds a positive count for each of its keys.
type keyCounts map[keyHash]uint32

func (counts keyCounts) contains(record *fabric.Address) bool {
	return len(counts) > 0 && (counts[hashMACKey(record.VNI, record.MAC)] > 0 || record.IP != 0 && counts[hashIPKey(record.VNI, record.IP)] > 0)
}

// keyFilter holds the keys of one such import. Server.filteredKeys counts the filters that have each key, so that most changes
// cost one lookup, and not a cache miss per switch. A key that enters a filter later is followed by an answer.
type keyFilter struct{ keys keyCounts }

func (s *Server) addFilteredKey(filter *keyFilter, key keyHash) {
	if filter.keys[key] == 0 {
		filter.keys[key] = 1
		s.filteredKeys[key]++
	}
}

// deleteFilter makes the switch get every change of vni.
func (partial *partialSession) deleteFilter(vni fabric.VNI) {
	filter, counts := partial.filters.Get(vni), partial.peer.server.filteredKeys
	if filter == nil {
		return
	}
	for key := range filter.keys {
		counts[key]--
		if counts[key] == 0 {
			delete(counts, key)
		}
	}
	partial.filters.Delete(vni)
}

// deleteFilters precedes the end of the session.
func (partial *partialSession) deleteFilters() {
	for _, vni := range partial.filters.ListKeys() {
		partial.deleteFilter(vni)
	}
}

// resetFilter starts an empty filter of vni if the switch imports on demand. An answer for every key must follow.
func (partial *partialSession) resetFilter(vni fabric.VNI) {
	if !partial.policy.IsOnDemand {
		return
	}
	partial.deleteFilter(vni)
	partial.filters.Set(vni, &keyFilter{keyCounts{}})
	if partial.peer.server.filteredKeys == nil {
		partial.peer.server.filteredKeys = keyCounts{}
	}
}

// addToFilter follows a request for keys, or its answer found. It deletes an oversized filter.
func (partial *partialSession) addToFilter(keys *wire.Keys, found *foundRecords) {
	s, vni, filter := partial.peer.server, keys.VNI, partial.filters.Get(keys.VNI)
	if filter == nil {
		return
	}
	for _, mac := range keys.MACs {
		s.addFilteredKey(filter, hashMACKey(vni, mac))
	}
	for _, ip := range keys.IPs {
		s.addFilteredKey(filter, hashIPKey(vni, ip.ToIPv4()))
	}
	for _, records := range [...][]fabric.Address{found.addresses, found.owners} {
		for index := range records {
			s.addFilteredKey(filter, hashMACKey(vni, records[index].MAC))
			if partial.peer.Racks.Contains(records[index].Rack) {
				s.addFilteredKey(filter, hashIPKey(vni, records[index].IP))
			}
		}
	}
	if len(filter.keys) > maxFilterSize {
		partial.deleteFilter(vni)
	}
}

// isFilteredOut reports whether the switch, which subscribes to the tenant segment of entry, does not need it.
func (partial *partialSession) isFilteredOut(entry *change) bool {
	if partial.filters.Count() == 0 || entry.binding != nil || entry.mayAddRack {
		return false
	}
	filter := partial.filters.Get(entry.address.VNI)
	return filter != nil && !partial.peer.Racks.Contains(entry.address.Rack) && (!entry.isInSomeFilter || !filter.keys.contains(&entry.address))
}
