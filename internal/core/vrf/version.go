package vrf

import "bilvane.example/evpn/api/fabric"

// Version identifies a record without its value. Two writers may use one sequence, so it has a digest too.
type Version struct {
	Key
	Sequence fabric.Sequence
	Digest   uint32
}

// ComputeVersion returns the Version of record.
func (record *Record) ComputeVersion() Version {
	return Version{record.Key, record.Sequence, uint32(computeDigest(record.AppendTo(nil)))}
}

// MayBeSupersededBy reports whether the record of version may replace record, which has the same key or is nil.
func (record *Record) MayBeSupersededBy(version Version) bool {
	return record == nil || record.Sequence < version.Sequence || record.Sequence == version.Sequence && record.ComputeVersion() != version
}
