package reflector

import "bilvane.example/evpn/api/fabric"

// TableObserver learns of every change of the address table of a reflector that has loaded its store. It must not block.
type TableObserver interface {
	// ObserveRecord reports a new version.
	ObserveRecord(record fabric.Address)
	// ObserveRemoval reports that record has left the table.
	ObserveRemoval(record fabric.Address)
	// ObserveExpiry reports that rack has entered or left the Expired of GetAddressView.
	ObserveExpiry(rack fabric.RackID)
}

// SetTableObserver replaces the observer, of which there is none at the start.
func (r *Reflector) SetTableObserver(observer TableObserver) { r.addresses.observer = observer }

// IsMeshComplete reports whether the reflector reaches every other one.
func (r *Reflector) IsMeshComplete() bool { return r.feed.isMeshComplete() }

// IsVerified reports whether the table has had every record from before its watermark, whichever reflectors it reaches now.
func (r *Reflector) IsVerified() bool {
	retention := r.server.GetRetention()
	return retention.VerifiedAt > retention.Watermark
}
