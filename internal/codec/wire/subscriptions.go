package wire

import (
	"encoding/binary"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
)

// constraintLength is the size of the RT constraint route for the route target ASN:VNI.
// Its parallel entry is may refine(1), then digest count(2) digests(8 each), once for addresses and once for bindings.
const constraintLength = 1 + bgp.FullConstraintLength/8

func (encoder *Encoder) appendConstraint(buffer []byte, vni fabric.VNI) []byte {
	target := bgp.NewRouteTarget(bgp.ConvertToTwoOctetAS(encoder.asn), uint32(vni))
	return bgp.Constraint{Length: bgp.FullConstraintLength, OriginAS: encoder.asn, Target: target}.AppendTo(buffer)
}

func (encoder *Encoder) appendSubscriptions(buffer []byte, subscriptions []Subscription) []byte {
	for len(subscriptions) > 0 {
		start, count, entriesLength := len(buffer), 0, 0
		buffer = bgp.BeginReach(buffer, bgp.FamilyConstraint, encoder.nextHop[:])
		for _, subscription := range subscriptions {
			entryLength := 5 + 8*(len(subscription.Digests)+len(subscription.BindingDigests))
			if count > 0 && (count+1)*constraintLength+entriesLength+entryLength > maxPayloadLength {
				break
			}
			buffer = encoder.appendConstraint(buffer, subscription.VNI)
			count, entriesLength = count+1, entriesLength+entryLength
		}
		buffer = beginParallel(buffer, start, encoder.constraintAttributes, kindSubscriptions, entriesLength)
		for _, subscription := range subscriptions[:count] {
			buffer = writer{buffer: buffer}.putBool(subscription.MayRefine).buffer
			buffer = appendDigests(appendDigests(buffer, subscription.Digests), subscription.BindingDigests)
		}
		bgp.EndUpdate(buffer[start:])
		subscriptions = subscriptions[count:]
	}
	return buffer
}

func appendDigests(buffer []byte, digests []uint64) []byte {
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(len(digests)))
	for _, digest := range digests {
		buffer = binary.BigEndian.AppendUint64(buffer, digest)
	}
	return buffer
}

func (encoder *Encoder) appendUnsubscribe(buffer []byte, all []fabric.VNI) []byte {
	for vnis := range slices.Chunk(all, maxPayloadLength/constraintLength) {
		start := len(buffer)
		buffer = bgp.BeginUnreach(buffer, bgp.FamilyConstraint)
		for _, vni := range vnis {
			buffer = encoder.appendConstraint(buffer, vni)
		}
		bgp.EndNLRI(buffer[start:])
		bgp.EndUpdate(buffer[start:])
	}
	return buffer
}

func splitVNI(nlri []byte) (fabric.VNI, []byte, error) {
	constraint, rest, err := bgp.SplitConstraint(nlri)
	if err != nil {
		return 0, nil, err
	}
	vni := fabric.VNI(constraint.Target)
	if constraint.Length != bgp.FullConstraintLength || constraint.Target.Kind() != bgp.KindTargetTwoOctetAS || !isValidVNI(vni) {
		return 0, nil, newSkipError("RT constraint route %#x/%d does not name a VNI", constraint.Target, constraint.Length)
	}
	return vni, rest, nil
}

func (decoder *Decoder) decodeSubscriptions(nlri, entries []byte) (Message, error) {
	message := &decoder.subscribe
	message.Subscriptions = message.Subscriptions[:0]
	decoder.digests = slices.Grow(decoder.digests[:0], len(entries)/8)
	for len(nlri) > 0 {
		vni, rest, err := splitVNI(nlri)
		if err != nil {
			return nil, err
		}
		if len(entries) == 0 || entries[0] > 1 {
			return nil, newSkipError("subscription to VNI %d has no parallel entry that begins with 0 or 1", vni)
		}
		subscription := Subscription{VNI: vni, MayRefine: entries[0] == 1}
		if subscription.Digests, entries, err = decoder.splitDigests(vni, entries[1:], MaxDigestCount); err != nil {
			return nil, err
		}
		if subscription.BindingDigests, entries, err = decoder.splitDigests(vni, entries, MaxBindingDigestCount); err != nil {
			return nil, err
		}
		message.Subscriptions, nlri = append(message.Subscriptions, subscription), rest
	}
	if len(entries) > 0 {
		return nil, newSkipError("parallel attribute has %d bytes beyond the last subscription", len(entries))
	}
	return message, nil
}

func (decoder *Decoder) splitDigests(vni fabric.VNI, entries []byte, maxCount int) (digests []uint64, rest []byte, err error) {
	if len(entries) < 2 {
		return nil, nil, newSkipError("subscription to VNI %d has no parallel entry", vni)
	}
	count := int(binary.BigEndian.Uint16(entries))
	if count > maxCount || count&(count-1) != 0 || len(entries) < 2+8*count {
		return nil, nil, newSkipError("subscription to VNI %d has %d digests in %d bytes, expected a power of two up to %d",
			vni, count, len(entries)-2, maxCount)
	}
	start := len(decoder.digests)
	for index := range count {
		decoder.digests = append(decoder.digests, binary.BigEndian.Uint64(entries[2+8*index:]))
	}
	return slices.Clip(decoder.digests[start:]), entries[2+8*count:], nil
}

func (decoder *Decoder) decodeUnsubscribe(nlri []byte) (Message, error) {
	message := &decoder.unsubscribe
	message.VNIs = message.VNIs[:0]
	for len(nlri) > 0 {
		vni, rest, err := splitVNI(nlri)
		if err != nil {
			return nil, err
		}
		message.VNIs, nlri = append(message.VNIs, vni), rest
	}
	return message, nil
}
