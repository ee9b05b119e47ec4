package client

import (
	"maps"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
)

// collectionInterval bounds how often a watcher scans its table for old tombstones.
const collectionInterval = time.Minute

// watchTable is a watcher's copy of the address table. It merges by version, so a reflector that lags cannot take it back.
type watchTable struct {
	entries map[fabric.Key]watchEntry
	// unconfirmed has each key whose entry is ahead of the present reflector, with that one's state, or nil if it has none.
	unconfirmed map[fabric.Key]*api.AddressState
	// listingID numbers the listings. isSilent suppresses the records of the present one.
	listingID uint32
	isSilent  bool
	// hasListed means that some listing has ended.
	hasListed bool
	// watermark is that of the present reflector, or zero while it may lack records of another.
	watermark fabric.Timestamp
	// collectedAt is the watermark of the last collection of tombstones.
	collectedAt fabric.Timestamp
	emit        func(api.AddressState) error
}

// watchEntry is an api.AddressState without its key.
type watchEntry struct {
	sequence              fabric.Sequence
	revision              fabric.Timestamp
	rack                  fabric.RackID
	ip                    fabric.IPv4
	mobility, withdrawnAt uint32
	// listingID is that of the last stream with this key.
	listingID   uint32
	isWithdrawn bool
}

func (entry watchEntry) getState(key fabric.Key) api.AddressState {
	return api.AddressState{IsWithdrawn: entry.isWithdrawn, Address: fabric.Address{
		Key: key, Sequence: entry.sequence, Revision: entry.revision, Rack: entry.rack, IP: entry.ip, Mobility: entry.mobility, WithdrawnAt: entry.withdrawnAt,
	}}
}

// matchesState reports whether entry has the location and the IP of state, which is nil for an absent address.
func (entry watchEntry) matchesState(state *api.AddressState) bool {
	if state == nil || state.IsWithdrawn {
		return entry.isWithdrawn
	}
	return !entry.isWithdrawn && entry.rack == state.Rack && entry.ip == state.IP
}

// isAhead reports whether the copy has a location or an IP that the present reflector lacks.
func (table *watchTable) isAhead() bool {
	for key, state := range table.unconfirmed {
		if !table.entries[key].matchesState(state) {
			return true
		}
	}
	return false
}

// beginListing precedes the events of a stream that lists the table. It can be silent until one has ended: a later one may have changes.
func (table *watchTable) beginListing(isFirstSilent bool) {
	table.isSilent = isFirstSilent && !table.hasListed
	table.listingID, table.watermark = table.listingID+1, 0
	table.unconfirmed = map[fabric.Key]*api.AddressState{}
}

// endListing follows the last record. Absence is no withdrawal, because the reflector may not have received the record yet.
func (table *watchTable) endListing() {
	table.hasListed = true
	for key, entry := range table.entries {
		if entry.listingID != table.listingID {
			table.unconfirmed[key] = nil
		}
	}
}

func (table *watchTable) applyEvent(kind api.EventKind, state *api.AddressState) error {
	key := state.Key
	entry, isKnown := table.entries[key]
	held := entry.getState(key)
	isAhead := isKnown && held.Supersedes(&state.Address) && !table.isBelowWatermark(&held.Address)
	if kind == api.EventRemoval {
		state = nil
	}
	if !isAhead {
		return table.replaceEntry(key, state, kind == api.EventRecord)
	}
	entry.listingID = table.listingID
	table.entries[key], table.unconfirmed[key] = entry, state
	return nil
}

// replaceEntry removes the entry of key if state is nil. It emits a difference in the location or the IP.
func (table *watchTable) replaceEntry(key fabric.Key, state *api.AddressState, isListed bool) error {
	previous, isKnown := table.entries[key]
	delete(table.unconfirmed, key)
	if state == nil {
		if delete(table.entries, key); !isKnown || previous.isWithdrawn {
			return nil
		}
		previous.isWithdrawn = true
		return table.emit(previous.getState(key))
	}
	table.entries[key] = watchEntry{
		sequence: state.Sequence, revision: state.Revision, rack: state.Rack, ip: state.IP, mobility: state.Mobility, withdrawnAt: state.WithdrawnAt,
		listingID: table.listingID, isWithdrawn: state.IsWithdrawn,
	}
	isUnchanged := isListed && (table.isSilent || state.IsWithdrawn)
	if isKnown {
		isUnchanged = previous.matchesState(state)
	}
	if isUnchanged {
		return nil
	}
	return table.emit(*state)
}

// isBelowWatermark reports whether the reflector has had record. If it has neither that nor a later version, it has collected its tombstone.
func (table *watchTable) isBelowWatermark(record *fabric.Address) bool {
	return record.GetClaimTime() < table.watermark && record.WithdrawnAt < table.watermark.Seconds()
}

// setWatermark takes the reflector's state for each unconfirmed entry below watermark, and collects tombstones.
func (table *watchTable) setWatermark(watermark fabric.Timestamp) error {
	if watermark == table.watermark {
		return nil
	}
	table.watermark = watermark
	for key, state := range table.unconfirmed {
		if held := table.entries[key].getState(key); !table.isBelowWatermark(&held.Address) {
			continue
		}
		if err := table.replaceEntry(key, state, false); err != nil {
			return err
		}
	}
	if watermark >= table.collectedAt.Add(collectionInterval) {
		table.collectedAt = watermark
		maps.DeleteFunc(table.entries, func(key fabric.Key, entry watchEntry) bool {
			state := entry.getState(key)
			return state.IsCollectable(watermark)
		})
	}
	return nil
}
