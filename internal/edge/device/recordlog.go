package device

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/vrf"
)

// RecordLog keeps records for the switch's next process. No method blocks, or retains an address or an attachment.
type RecordLog interface {
	// AppendAddress takes a move or a withdrawal. It may drop each address that precedes watermark.
	AppendAddress(address *fabric.Address, watermark fabric.Timestamp)
	// AppendNetworkRecord takes the removal of a network or a subnet, or the record that supersedes one.
	AppendNetworkRecord(record *vrf.Record)
	// AppendAttachment takes a marked link of an expired rack, or that link without the mark once the rack has returned.
	AppendAttachment(record *fabric.Attachment)
}

// LoggedRecords has the last entry of each key of a RecordLog.
type LoggedRecords struct {
	Addresses []fabric.Address
	// Removals holds tombstones of networks and subnets.
	Removals []*vrf.Record
	// ExpiryMarks is sorted by rack and switch.
	ExpiryMarks []fabric.Attachment
}
