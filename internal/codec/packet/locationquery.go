package packet

import "bilvane.example/evpn/api/fabric"

// NewLocationQuery returns the query for the table's record of key. A switch answers only from a current table.
func NewLocationQuery(key fabric.Key) Announcement {
	return Announcement{Key: key, IsQuery: true, MayHaveExpired: true}
}

// IsLocationQuery reports whether announcement is a result of NewLocationQuery.
func (announcement *Announcement) IsLocationQuery() bool {
	return *announcement == NewLocationQuery(announcement.Key)
}

// NewLocationAnswer returns the answer to the NewLocationQuery of rack. record is zero, apart from its key, if the table has none.
func NewLocationAnswer(rack fabric.RackID, record *fabric.Address) Ack {
	return Ack{
		Key: record.Key, IsReceipt: true, IsAccepted: true, WinningSequence: record.Sequence,
		IsDeleted: record.IsWithdrawn(), IsElsewhere: record.Rack != rack && record.Rack != fabric.NoRack,
	}
}

// IsLocationAnswer reports whether ack is a result of NewLocationAnswer.
func (ack *Ack) IsLocationAnswer() bool { return ack.IsReceipt && ack.IsAccepted }
