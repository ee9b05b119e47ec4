package table

import "bilvane.example/evpn/internal/fabric"

// RecentFilter holds fingerprints of the latest applied changes. Standby feeds and relays repeat each
// change, and one look here replaces the five cache misses of finding that out in the table. Its owner
// clears it after deleting records. The zero value is empty.
type RecentFilter [1024]uint64

// find depends on the key alone for the slot, so a record evicts the earlier versions of its address.
func (f *RecentFilter) find(record *fabric.Address) (slot *uint64, fingerprint uint64) {
	key := mix(uint64(record.MAC)^0xa0761d6478bd642f, uint64(record.VNI)^0xe7037ed1a0b428db)
	fingerprint = mix(key^uint64(record.Sequence), (uint64(record.Rack)<<32|uint64(record.IP))^0x8ebc6af09c88c6e3)
	return &f[key%uint64(len(f))], mix(fingerprint, (uint64(record.Mobility)<<32|uint64(record.WithdrawnAt))^0x589965cc75374cc3)
}

// Contains reports whether record is the last version of its address that was added, unless it was evicted.
func (f *RecentFilter) Contains(record *fabric.Address) bool {
	slot, fingerprint := f.find(record)
	return *slot == fingerprint && fingerprint != 0
}

// Add records that the table has applied record.
func (f *RecentFilter) Add(record *fabric.Address) {
	slot, fingerprint := f.find(record)
	*slot = fingerprint
}
