package api

import "bilvane.example/evpn/api/fabric"

// RetireRequest makes a reflector withdraw the addresses of Racks, and remove the attachments that
// unreachable switches have to Racks, and all those of Switches. It is refused if any of them still works.
type RetireRequest struct {
	Racks    []fabric.RackID   `json:"racks,omitempty"`
	Switches []fabric.RouterID `json:"switches,omitempty"`
	// Links adds those of Racks and Switches that the reflector has no record of, but a switch may have.
	Links []LinkID `json:"links,omitempty"`
	// KeepsAddresses removes only the attachments. A reflector that is catching up accepts it, since those may be why it waits.
	KeepsAddresses bool `json:"keep_addresses,omitempty"`
	// IsDryRun only counts.
	IsDryRun bool `json:"dry_run,omitempty"`
}

// LinkID names one attachment.
type LinkID struct {
	Rack   fabric.RackID   `json:"rack"`
	Switch fabric.RouterID `json:"switch"`
}

// RetireResult counts the records that a RetireRequest ends.
type RetireResult struct {
	AddressCount    int `json:"addresses"`
	AttachmentCount int `json:"attachments"`
}

// ForgetRequest makes a reflector withdraw an address, unless its record is later than Sequence.
type ForgetRequest struct {
	fabric.Key
	Sequence fabric.Sequence `json:"sequence"`
}

// BackupRequest asks for an archive with every address that is durable.
type BackupRequest struct {
	// IsForced takes the table as it is, even if nodes that are out of reach may have further addresses.
	IsForced bool `json:"force,omitempty"`
	// Racks lists every rack of the fabric, if the client knows them.
	Racks []fabric.RackID `json:"racks,omitempty"`
}

// The operations that repair and upgrade a fabric.
const (
	Retire        Operation[RetireRequest, RetireResult] = "/v1/retire"
	ForgetAddress Operation[ForgetRequest, Empty]        = "/v1/forget"
	// RestartProcess makes a node stop after its response, and execute the binary at its path again.
	RestartProcess Operation[Empty, Empty] = "/v1/restart"

	// BackupPath takes a BackupRequest, and returns a gzipped tar archive.
	BackupPath = "/v1/backup"
)
