package rib

import (
	"bytes"
	"slices"

	"bilvane.example/evpn/internal/codec/bgp"
)

// chunk is the encoding of the routes of a log from start to end. It is immutable, and every peer
// is sent slices of the same data. Messages are at most bgp.MaxLength bytes unless one route needs
// more, so that one encoding serves peers with and without extended messages.
type chunk struct {
	start, end position
	data       []byte
	// messages has one span per UPDATE. runs merges the neighbors that have the same scope, which
	// is all that a peer without a filter needs to look at.
	messages, runs []span
}

// span is a sequence of UPDATEs that begins where the previous span ends.
type span struct {
	end uint32
	// attributes is valid while the chunk is cached, because a removal discards the chunk.
	attributes attributesID
	// formerTargets is the value of RIB.formerTargets for each route of the first UPDATE.
	formerTargets []filterKey
	scope
}

// scope is what decides, besides route targets, which peers are sent a route.
type scope struct {
	source           sourceID
	requirements     requirements
	hasLostReceivers bool
}

// maxChunkLength ends a chunk early if its routes have large attributes.
const maxChunkLength = 128 << 10

// getChunk returns the chunk that starts at start, which is below log.end.
func (rib *RIB) getChunk(log *routeLog, start position) *chunk {
	page := log.pages[log.findPage(start)]
	index, isCached := slices.BinarySearchFunc(page.chunks, start, func(cached *chunk, start position) int { return int(cached.start - start) })
	if !isCached {
		end := page.end
		if index < len(page.chunks) {
			end = page.chunks[index].start
		}
		encoded := rib.encodeChunk(page.slots[page.findSlot(start):page.findSlot(end)], start, end)
		page.chunks = slices.Insert(page.chunks, index, encoded)
		rib.scheduleMaintenance()
	}
	return page.chunks[index]
}

func (rib *RIB) encodeChunk(slots []logSlot, start, end position) *chunk {
	rib.budget -= len(slots) * routeCost
	encoded := &chunk{start: start, end: end}
	data, messages := rib.outputBuffer[:0], rib.spanBuffer[:0]
	for len(slots) > 0 {
		if slots[0].route == 0 {
			slots = slots[1:]
			continue
		}
		if len(data) >= maxChunkLength {
			encoded.end = slots[0].position
			break
		}
		var message span
		data, slots, message = rib.appendMessage(data, slots)
		messages = append(messages, message)
		if last := len(encoded.runs) - 1; last >= 0 && encoded.runs[last].scope == message.scope {
			encoded.runs[last].end = message.end
		} else {
			encoded.runs = append(encoded.runs, message)
		}
	}
	rib.outputBuffer, rib.spanBuffer = data, messages
	encoded.data, encoded.messages = bytes.Clone(data), slices.Clone(messages)
	return encoded
}

// appendMessage appends one UPDATE with the first route of slots and the compatible routes that
// follow it, and returns the other slots.
func (rib *RIB) appendMessage(data []byte, slots []logSlot) ([]byte, []logSlot, span) {
	first, start := rib.routes.get(slots[0].route), len(data)
	id, formerTargets := rib.paths.get(first.best).attributes, rib.formerTargets[slots[0].route]
	set := rib.attributeSets.get(id)
	nextHop, attributes := rib.getEncoded(set)
	required := set.getRequirements(rib.paths.get(first.best))
	isWithdrawal, maxLength := first.isTombstone() || required&neverAdvertised != 0, bgp.MaxLength
	if isWithdrawal {
		data, attributes = bgp.BeginUnreach(data, bgp.FamilyEVPN), nil
	} else if data = bgp.BeginReach(data, bgp.FamilyEVPN, nextHop); required&requiresExtendedMessage != 0 {
		maxLength = bgp.MaxExtendedLength
	}
	for nlriStart := len(data); len(slots) > 0; slots = slots[1:] {
		if slots[0].route == 0 {
			continue
		}
		entry := rib.routes.get(slots[0].route)
		stored := rib.paths.get(entry.best)
		if stored.attributes != id || entry.isTombstone() != first.isTombstone() || entry.hasLostReceivers != first.hasLostReceivers ||
			entry.hasLostReceivers && !slices.Equal(rib.formerTargets[slots[0].route], formerTargets) ||
			set.getRequirements(stored) != required || len(data) > nlriStart && len(data)-start+int(stored.nlriLength)+len(attributes) > maxLength {
			break
		}
		if isWithdrawal {
			data = rib.getNLRI(stored).AppendKey(data)
		} else {
			data = append(data, rib.getNLRI(stored)...)
		}
	}
	if bgp.EndNLRI(data[start:]); len(data)-start+len(attributes) > maxLength {
		bgp.ShortenNLRI(data[start:])
		data = data[:len(data)-1]
	}
	data = append(data, attributes...)
	bgp.EndUpdate(data[start:])
	return data, slots, span{end: uint32(len(data)), attributes: id, formerTargets: formerTargets, scope: scope{
		source: set.source, requirements: required, hasLostReceivers: first.hasLostReceivers,
	}}
}

// appendWithdrawals appends UPDATEs that withdraw every route in messages, a part of a chunk.
func (rib *RIB) appendWithdrawals(output, messages []byte) []byte {
	start := len(output)
	output = bgp.BeginUnreach(output, bgp.FamilyEVPN)
	for len(messages) > 0 {
		// The RIB encoded these bytes, so no parse can fail.
		_, length, _ := bgp.ParseHeader(messages, bgp.MaxExtendedLength)
		_ = rib.update.Parse(messages[bgp.HeaderLength:length])
		messages = messages[length:]
		for _, routes := range [...][]byte{rib.update.Reach, rib.update.Unreach} {
			for len(routes) > 0 {
				var nlri bgp.NLRI
				if nlri, routes, _ = bgp.SplitNLRI(routes); len(output)-start+len(nlri) > bgp.MaxLength {
					endWithdrawal(output[start:])
					start, output = len(output), bgp.BeginUnreach(output, bgp.FamilyEVPN)
				}
				output = nlri.AppendKey(output)
				rib.budget -= routeCost
			}
		}
	}
	endWithdrawal(output[start:])
	return output
}

func endWithdrawal(message []byte) {
	bgp.EndNLRI(message)
	bgp.EndUpdate(message)
}
