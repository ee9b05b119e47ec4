package reflector

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/replication/table"
)

// updateExpiry follows a change of links, those of rack, and reports whether rack has expired or returned.
func (t *addressIndex) updateExpiry(rack fabric.RackID, links []fabric.Attachment) bool {
	hasChanged := t.expired.Update(rack, slices.Values(links))
	if hasChanged && t.observer != nil {
		t.observer.ObserveExpiry(rack)
	}
	return hasChanged
}

// restoreExpiry accepts a switch's copy of another's marked link only while its copies of addresses are accepted too, and only
// for a link of this reflector's configuration that has no record but a placeholder.
func (a *attachmentTable) restoreExpiry(source *peer, record *fabric.Attachment) {
	isKnown := slices.ContainsFunc(a.byRack[record.Rack], func(known fabric.Attachment) bool {
		return known.Switch == record.Switch && known.Sequence != placeholderSequence
	})
	isConfigured := slices.ContainsFunc(a.reflector.config.Switches, func(client config.Client) bool {
		return client.RouterID == record.Switch && client.Address == record.Endpoint && slices.Contains(client.Racks, record.Rack)
	})
	if !isKnown && isConfigured && record.State == fabric.LinkDown && !record.IsRemoved && source.replica.AcceptsCopies(0) {
		a.applyAttachment(source, record)
	}
}

// countPresented returns the number of live addresses outside the expired racks.
func (t *addressIndex) countPresented() int {
	count := t.liveCount
	for rack := range t.expired {
		count -= t.getRack(rack).addressCount
	}
	return count
}

// GetAddressView returns how the reflector presents its records.
func (r *Reflector) GetAddressView() fabric.AddressView {
	return fabric.AddressView{Expired: r.addresses.expired, Watermark: r.server.GetRetention().Watermark}
}

func (link *gatewayLink) GetExpiredRacks() fabric.ExpiredRacks {
	return link.reflector.addresses.expired
}

// noteExpiry follows the expiry or the return of rack. It does nothing if link is nil.
func (link *gatewayLink) noteExpiry(rack fabric.RackID) {
	if link == nil {
		return
	}
	var selected table.RackSet
	selected.Add(rack)
	for _, vni := range link.reflector.addresses.listRackSegments(rack) {
		for _, record := range link.GetTable(vni).AppendAtRacks(nil, &selected) {
			link.NoteExpiry(record.Key)
		}
	}
}
