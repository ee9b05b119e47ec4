package replica

import (
	"cmp"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
)

// hostingRacks holds the racks in which some reflector has a live address of a partial import. The change of an
// unresolved key shows the new rack and not the old one, so only a reflector removes a rack, and only for itself.
type hostingRacks struct {
	// racks is in ascending order. A rack without feeds stays until the next list, because large tenant segments vacate and refill racks all the time.
	racks []hostingRack
	// version rises with each change of the set.
	version uint32
	// outdated has the feeds that may list too many racks, because their reflector was incomplete at its last list.
	outdated feedMask
}

type hostingRack struct {
	id    fabric.RackID
	feeds feedMask
}

func (h *hostingRacks) search(rack fabric.RackID) (index int, isFound bool) {
	return slices.BinarySearchFunc(h.racks, rack, func(known hostingRack, rack fabric.RackID) int { return cmp.Compare(known.id, rack) })
}

func (h *hostingRacks) add(bit feedMask, rack fabric.RackID) {
	index, isFound := h.search(rack)
	if !isFound {
		h.racks = slices.Insert(h.racks, index, hostingRack{id: rack})
	}
	if h.racks[index].feeds == 0 {
		h.version++
	}
	h.racks[index].feeds |= bit
}

// applyList takes the message of the feed of bit. Without isComplete that removes no rack, whose addresses the reflector may still lack.
func (h *hostingRacks) applyList(bit feedMask, message *wire.HostingRacks, isComplete bool) {
	switch {
	case isComplete && message.IsVacated:
		h.remove(bit, message.Racks)
	case isComplete:
		h.replace(bit, message)
		h.outdated &^= bit
	case message.IsVacated:
		h.outdated |= bit
	default:
		for _, rack := range message.Racks {
			h.add(bit, rack)
		}
		h.outdated |= bit
	}
}

// renewHostingRacks follows the completion of the reflector.
func (f *Feed) renewHostingRacks() {
	for _, imported := range f.client.lookups.imports {
		if imported.isComplete && imported.partial.hosting.outdated&f.bit != 0 {
			f.repeatPull(imported.VNI())
		}
	}
}

func (h *hostingRacks) remove(bit feedMask, racks []fabric.RackID) {
	for _, rack := range racks {
		if index, isFound := h.search(rack); isFound {
			if h.racks[index].feeds == bit {
				h.version++
			}
			h.racks[index].feeds &^= bit
		}
	}
}

// replace makes the racks of message those of the feed of bit, within the bounds of message.
func (h *hostingRacks) replace(bit feedMask, message *wire.HostingRacks) {
	listed := message.Racks
	merged := make([]hostingRack, 0, max(len(h.racks), len(listed)))
	for _, known := range h.racks {
		for ; len(listed) > 0 && listed[0] < known.id; listed = listed[1:] {
			merged = append(merged, hostingRack{listed[0], bit})
		}
		if len(listed) > 0 && listed[0] == known.id {
			known.feeds, listed = known.feeds|bit, listed[1:]
		} else if known.id > message.After && known.id <= message.Last {
			known.feeds &^= bit
		}
		merged = append(merged, known)
	}
	for _, rack := range listed {
		merged = append(merged, hostingRack{rack, bit})
	}
	h.racks = slices.DeleteFunc(merged, func(known hostingRack) bool { return known.feeds == 0 })
	h.version++
}

// GetHostingVersion returns a value that changes whenever the result of AppendHostingRacks does.
func (imported *Import) GetHostingVersion() uint32 {
	if imported.partial == nil {
		return 0
	}
	return imported.partial.hosting.version
}

// AppendHostingRacks appends the racks that the reflectors have listed for a partial import. Those of its table may be missing.
func (imported *Import) AppendHostingRacks(racks []fabric.RackID) []fabric.RackID {
	if imported.IsPartial() {
		return imported.partial.hosting.appendListed(racks)
	}
	return racks
}

func (h *hostingRacks) appendListed(racks []fabric.RackID) []fabric.RackID {
	for _, known := range h.racks {
		if known.feeds != 0 {
			racks = append(racks, known.id)
		}
	}
	return racks
}
