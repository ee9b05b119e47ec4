package fabric

import "iter"

// Only a rack can tell that a VM has left it, so the addresses of a rack without links stay in every table. After the
// address timeout its switches mark their attachments, and each node presents those addresses as if they had timed out.

// FindExpiryTime returns when the rack with links has expired, or zero. The latest record decides, because an earlier
// one may be that of a failed switch, from before a return of the rack. hasLink is false if every link is removed.
func FindExpiryTime(links iter.Seq[Attachment]) (expiredAt Timestamp, hasLink bool) {
	var latest Attachment
	for link := range links {
		switch {
		case link.IsRemoved:
		case link.State != LinkDown:
			return 0, true
		case !hasLink || link.Sequence > latest.Sequence:
			latest, hasLink = link, true
		}
	}
	if latest.IsExpired {
		expiredAt = max(1, Timestamp(latest.Sequence))
	}
	return expiredAt, hasLink
}

// ExpiredRacks holds the nonzero results of FindExpiryTime. The zero value is empty.
type ExpiredRacks map[RackID]Timestamp

// Update follows a change of links, those of rack, and reports whether rack has expired or returned. The removal of its last link changes neither.
func (racks *ExpiredRacks) Update(rack RackID, links iter.Seq[Attachment]) (hasChanged bool) {
	expiredAt, hasLink := FindExpiryTime(links)
	switch {
	case !hasLink || racks.Contains(rack) == (expiredAt != 0):
		return false
	case expiredAt == 0:
		delete(*racks, rack)
	case *racks == nil:
		*racks = ExpiredRacks{rack: expiredAt}
	default:
		(*racks)[rack] = expiredAt
	}
	return true
}

// Contains reports whether rack has expired.
func (racks ExpiredRacks) Contains(rack RackID) bool { return racks[rack] != 0 }

// AddressView presents the records of a table to operators and standard speakers. It is valid until the node's next input.
type AddressView struct {
	Expired ExpiredRacks
	// Watermark is the time below which tombstones are collected.
	Watermark Timestamp
}

// Present returns record, or if its rack has expired, its timeout. Once that would be collected, record is no longer known.
func (view AddressView) Present(record Address, isKnown bool) (Address, bool) {
	if !view.Expired.Contains(record.Location()) {
		return record, isKnown
	}
	if record.Withdraw(view.Expired[record.Rack], true); record.IsCollectable(view.Watermark) {
		return Address{}, false
	}
	return record, true
}
