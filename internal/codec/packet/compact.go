package packet

import "encoding/binary"

// A sealed datagram needs room for its counter and tag, so it holds the compact form of a datagram. That starts with
// a form byte. Zero is followed by the unchanged datagram. Any other has formShort, the Kind and the Geneve option
// length, and is followed by flags(1) stamp(2) VNI(3), the option's fields and the payload.

const (
	// MaxCompactHeaderSize bounds the compact header of each result of SplitHeader.
	MaxCompactHeaderSize = 47
	// CompactHeadroom is the number of bytes before a datagram that Compact and Expand may write.
	CompactHeadroom = 32

	compactPrefixSize = 7
	// formShort marks the omission of the field that getOmittedField returns.
	formShort = 0x80
	// The offsets are in a datagram that is not compact.
	echoTokenOffset    = prefixSize + 12
	linkCopyRackOffset = linkHeaderSize + lastSeenSize + 4
)

func (kind Kind) hasCompactForm() bool {
	return kind >= KindLinkFrame && kind <= KindBroadcast || kind == KindProbeRelay || kind == KindAnnouncements
}

// getOmittedField returns the offset of the field that a short form lacks, and its implied value. The value is nil
// if that header has no short form. rack is the first field of the option.
func getOmittedField(kind Kind, headerSize int, rack []byte) (offset int, value []byte) {
	switch {
	case kind == KindLinkFrame && headerSize == linkHeaderSize+lastSeenSize+copyIDSize:
		return linkCopyRackOffset, rack
	case kind == KindUnicast || kind == KindBroadcast:
		return echoTokenOffset, zeroEchoToken[:]
	}
	return 0, nil
}

var zeroEchoToken [8]byte

// encodeFixedPrefix returns the prefix of a datagram with VNI, flags and stamp of zero.
func encodeFixedPrefix(kind Kind, optionWords uint64) (geneve, option uint64) {
	geneve = optionWords<<56 | (geneveControl|geneveCritical)<<48 | protocolControl<<32
	if kind.HasFrame() {
		geneve = optionWords<<56 | geneveCritical<<48 | protocolEthernet<<32
	}
	return geneve, optionClass<<48 | uint64(optionCritical|kind)<<40 | (optionWords-1)<<32 | formatVersion<<24
}

// findCompactKind returns zero unless datagram has a compact form that Expand restores exactly.
func findCompactKind(datagram []byte) (kind Kind, headerSize int) {
	const vniMask, flagsAndStampMask = 0xffffff << 8, 0xffffff
	if len(datagram) < prefixSize {
		return 0, 0
	}
	kind, headerSize = Kind(datagram[10]^optionCritical), geneveHeaderSize+4*int(datagram[0])
	if !kind.hasCompactForm() || headerSize < headerSizes[kind] || headerSize > min(MaxHeaderSize, len(datagram)) {
		return 0, 0
	}
	geneve, option := encodeFixedPrefix(kind, uint64(datagram[0]))
	if binary.BigEndian.Uint64(datagram)&^vniMask != geneve || binary.BigEndian.Uint64(datagram[8:])&^flagsAndStampMask != option {
		return 0, 0
	}
	return kind, headerSize
}

// Compact converts the datagram at buffer[CompactHeadroom:] in place, and returns its compact form, which ends with buffer.
func Compact(buffer []byte) []byte {
	datagram := buffer[CompactHeadroom:]
	kind, headerSize := findCompactKind(datagram)
	if kind == 0 {
		buffer[CompactHeadroom-1] = 0
		return buffer[CompactHeadroom-1:]
	}
	prefix := [compactPrefixSize]byte{byte(kind)<<4 | datagram[0], datagram[13], datagram[14], datagram[15], datagram[4], datagram[5], datagram[6]}
	start := prefixSize - compactPrefixSize
	offset, value := getOmittedField(kind, headerSize, datagram[prefixSize:linkHeaderSize])
	if value != nil && string(datagram[offset:offset+len(value)]) == string(value) {
		copy(datagram[prefixSize+len(value):], datagram[prefixSize:offset])
		prefix[0] |= formShort
		start += len(value)
	}
	copy(datagram[start:], prefix[:])
	return datagram[start:]
}

// Expand is the inverse of Compact, for the compact form at buffer[CompactHeadroom:]. It returns nil if that is invalid.
func Expand(buffer []byte) []byte {
	compact := buffer[CompactHeadroom:]
	if len(compact) > 0 && compact[0] == 0 {
		return compact[1:]
	}
	if len(compact) < compactPrefixSize+4 {
		return nil
	}
	prefix := [compactPrefixSize]byte(compact)
	kind, optionWords := Kind(prefix[0]&^formShort>>4), uint64(prefix[0]&0x0f)
	headerSize, start := geneveHeaderSize+4*int(optionWords), CompactHeadroom+compactPrefixSize-prefixSize
	if !kind.hasCompactForm() || headerSize < headerSizes[kind] {
		return nil
	}
	if prefix[0]&formShort != 0 {
		rack := [4]byte(compact[compactPrefixSize:])
		offset, value := getOmittedField(kind, headerSize, rack[:])
		if start -= len(value); value == nil || len(buffer)-start < headerSize {
			return nil
		}
		copy(buffer[start+prefixSize:start+offset], compact[compactPrefixSize:])
		copy(buffer[start+offset:], value)
	}
	datagram := buffer[start:]
	if len(datagram) < headerSize {
		return nil
	}
	geneve, option := encodeFixedPrefix(kind, optionWords)
	binary.BigEndian.PutUint64(datagram, geneve|uint64(prefix[4])<<24|uint64(prefix[5])<<16|uint64(prefix[6])<<8)
	binary.BigEndian.PutUint64(datagram[8:], option|uint64(prefix[1])<<16|uint64(prefix[2])<<8|uint64(prefix[3]))
	return datagram
}

// SplitHeader returns nil if the compact header of datagram has at most MaxCompactHeaderSize bytes. Otherwise it
// returns datagrams that do, and that together have the same effect.
func SplitHeader(datagram []byte) [][]byte {
	if len(datagram) < MaxHeaderSize+EthernetHeaderSize {
		return nil
	}
	kind, headerSize := Kind(datagram[10]^optionCritical), geneveHeaderSize+4*int(datagram[0])
	isTooLong := (kind == KindUnicast || kind == KindBroadcast) && headerSize-prefixSize+compactPrefixSize > MaxCompactHeaderSize
	if !isTooLong && kind != KindEchoRequest && kind != KindLinkProbe {
		return nil
	}
	var decoded Packet
	if Decode(datagram, &decoded) != nil {
		return nil
	}
	switch {
	case !isTooLong:
		// The padding stands for a header of the largest size.
		return [][]byte{datagram[:len(datagram)-(MaxHeaderSize-MaxCompactHeaderSize)-1]}
	case kind == KindBroadcast && (decoded.EchoToken != 0 || len(decoded.Racks) == MaxBroadcastRacks):
		rest := decoded
		decoded.Racks, rest.Racks, rest.EchoToken = decoded.Racks[:MaxBroadcastRacks/2], decoded.Racks[MaxBroadcastRacks/2:], 0
		return [][]byte{Append(nil, &decoded), Append(nil, &rest)}
	case decoded.EchoToken != 0:
		request := Packet{Kind: KindEchoRequest, Sender: decoded.Sender, EchoToken: decoded.EchoToken, ProbeSize: len(decoded.Frame)}
		decoded.EchoToken = 0
		return append(SplitHeader(Append(nil, &request)), Append(nil, &decoded))
	}
	return nil
}
