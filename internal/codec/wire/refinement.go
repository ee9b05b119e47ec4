package wire

import "bilvane.example/evpn/api/fabric"

const (
	subtypeRangeDigests subtype = iota + 40
	subtypeRangeRequest
	subtypeDelegatedOffer
)

const (
	// MaxRangeDepth bounds DigestRange.Depth, and MaxRangeDigestCount the length of DigestRange.Digests.
	MaxRangeDepth, MaxRangeDigestCount = 24, 64
	// digestRangeLength is the size of a DigestRange without digests.
	digestRangeLength = 9
)

// DigestRange describes one of the 2^Depth equal hash ranges of a tenant segment's addresses.
type DigestRange struct {
	VNI fabric.VNI
	// IsEnd means that this entry is no range, and follows the last range of VNI.
	IsEnd bool
	Depth uint8
	Index uint32
	// Digests has one entry per equal part of the range: none if the sender has no record there, else a power of two.
	Digests []uint64
}

// RangeDigests replaces the records of differing buckets in the answer to a Subscription with MayRefine.
// A long list is encoded as several messages.
type RangeDigests struct{ Ranges []DigestRange }

// RangeRequest answers RangeDigests with the parts that differ, and repeats each entry with IsEnd. SegmentsComplete follows the
// answer to such an entry.
type RangeRequest RangeDigests

func (*RangeDigests) isMessage() {}
func (*RangeRequest) isMessage() {}

func (output writer) putDigestRanges(kind subtype, ranges []DigestRange) writer {
	for len(ranges) > 0 {
		output = output.begin(kind)
		for ; len(ranges) > 0 && len(output.buffer)-output.start+digestRangeLength+8*len(ranges[0].Digests) <= maxPayloadLength; ranges = ranges[1:] {
			next := &ranges[0]
			output = output.putInteger(uint64(next.VNI), 3).putBool(next.IsEnd).putInteger(uint64(next.Depth), 1).putInteger(uint64(next.Index), 3).
				putInteger(uint64(len(next.Digests)), 1)
			for _, digest := range next.Digests {
				output = output.putInteger(digest, 8)
			}
		}
		output = output.end()
	}
	return output
}

// rangeStorage holds the last decoded RangeDigests or RangeRequest.
type rangeStorage struct {
	message RangeDigests
	digests []uint64
}

// readComparison returns nil unless kind is a subtype of this file.
func (storage *replicationStorage) readComparison(input *reader, kind subtype) Message {
	switch kind {
	case subtypeRangeDigests:
		return storage.ranges.readDigestRanges(input)
	case subtypeRangeRequest:
		return (*RangeRequest)(storage.ranges.readDigestRanges(input))
	case subtypeDelegatedOffer:
		storage.offer.Holder, storage.offer.Incarnation = fabric.RouterID(input.readInteger(4)), Incarnation(input.readInteger(8))
		input.readDigests(&storage.offer.Offer)
		return &storage.offer
	}
	return nil
}

func (storage *rangeStorage) readDigestRanges(input *reader) *RangeDigests {
	ranges, digests := storage.message.Ranges[:0], storage.digests[:0]
	for len(input.data) > 0 && !input.isInvalid {
		next := DigestRange{VNI: fabric.VNI(input.readInteger(3)), IsEnd: input.readBool(), Depth: uint8(input.readInteger(1)), Index: uint32(input.readInteger(3))}
		count := int(input.readInteger(1))
		input.require(isValidVNI(next.VNI) && next.Depth <= MaxRangeDepth && next.Index>>next.Depth == 0 && count <= MaxRangeDigestCount && count&(count-1) == 0)
		for range count {
			digests = append(digests, input.readInteger(8))
		}
		if count > 0 {
			next.Digests = digests[len(digests)-count : len(digests) : len(digests)]
		}
		ranges = append(ranges, next)
	}
	input.require(len(ranges) > 0)
	storage.message.Ranges, storage.digests = ranges, digests
	return &storage.message
}
