package packet

import "encoding/binary"

// A TAP device with offloads puts a virtio_net_hdr before each frame (Virtio 1.2, section 5.1.6): flags(1) GSO type(1)
// header length(2) segment size(2) checksum start(2) checksum offset(2), in the host's byte order. One frame can then
// stand for 64 KB of a TCP connection. The fabric carries only ordinary frames (journal/tap-offload.md).

// OffloadHeaderSize is the size of a virtio_net_hdr.
const OffloadHeaderSize = 10

const (
	offloadNeedsChecksum                    = 1
	offloadTCPv4, offloadTCPv6, offloadECN  = 1, 4, 0x80
	tcpHeaderSize, tcpChecksumOffset        = 20, 16
	tcpSequenceOffset, tcpFlagsOffset       = 4, 13
	tcpFIN, tcpPush, tcpACK, tcpCWR, tcpECE = 0x01, 0x08, 0x10, 0x80, 0x40
	// minSegmentSize is the smallest that Linux uses. It bounds the work that one frame causes.
	minSegmentSize   = 8
	maxCoalescedSize = 65535
)

// tcpLayout holds the offsets of the headers and the payload in a frame.
type tcpLayout struct {
	ip, tcp, payload int
	isIPv6           bool
}

// parseTCP reports whether frame has the headers of an unfragmented TCP segment.
func parseTCP(frame []byte) (layout tcpLayout, isTCP bool) {
	if len(frame) < EthernetHeaderSize {
		return layout, false
	}
	var ip ipPacket
	if ip.parse(frame); ip.protocol != protocolTCP || ip.isFragment || len(ip.transport) < tcpHeaderSize {
		return layout, false
	}
	layout = tcpLayout{ip: len(frame) - len(ip.data), tcp: len(frame) - len(ip.transport), isIPv6: ip.isIPv6}
	layout.payload = layout.tcp + 4*int(ip.transport[12]>>4)
	return layout, layout.payload >= layout.tcp+tcpHeaderSize && layout.payload <= len(frame)
}

// getLengthField returns the offset of the IP length, and the value that it has in a frame of frameSize.
func (layout *tcpLayout) getLengthField(frameSize int) (offset int, value uint16) {
	if layout.isIPv6 {
		return layout.ip + 4, uint16(frameSize - layout.ip - ipv6HeaderSize)
	}
	return layout.ip + 2, uint16(frameSize - layout.ip)
}

// setIPLength also sets the checksum of an IPv4 header.
func (layout *tcpLayout) setIPLength(frame []byte) {
	offset, value := layout.getLengthField(len(frame))
	if binary.BigEndian.PutUint16(frame[offset:], value); !layout.isIPv6 {
		header := frame[layout.ip:layout.tcp]
		header[10], header[11] = 0, 0
		binary.BigEndian.PutUint16(header[10:], computeChecksum(0, header))
	}
}

func (layout *tcpLayout) sumPseudoHeader(frame []byte) uint16 {
	addresses := frame[layout.ip+12 : layout.ip+ipv4HeaderSize]
	if layout.isIPv6 {
		addresses = frame[layout.ip+8 : layout.ip+ipv6HeaderSize]
	}
	return sumWords(uint32(protocolTCP+len(frame)-layout.tcp), addresses)
}

// SplitOffloaded passes each ordinary frame that data stands for to handle, which may modify it, and returns their number.
// data starts with a virtio_net_hdr, and is overwritten. The result is zero if that header does not match the frame.
func SplitOffloaded(data []byte, handle func(frame []byte)) (frameCount int) {
	if len(data) < OffloadHeaderSize {
		return 0
	}
	frame, needsChecksum := data[OffloadHeaderSize:], data[0]&offloadNeedsChecksum != 0
	start, offset := int(binary.NativeEndian.Uint16(data[6:])), int(binary.NativeEndian.Uint16(data[8:]))
	if needsChecksum && (start < EthernetHeaderSize || start+offset+2 > len(frame)) {
		return 0
	}
	if data[1] == 0 {
		if needsChecksum {
			// The field holds the sum of the pseudo-header. UDP sends a checksum of zero as 0xffff, and TCP accepts that.
			checksum := computeChecksum(0, frame[start:])
			binary.BigEndian.PutUint16(frame[start+offset:], checksum|-uint16(selectFlag(checksum == 0, 1)))
		}
		handle(frame)
		return 1
	}
	layout, isTCP := parseTCP(frame)
	segmentSize, offloadType := int(binary.NativeEndian.Uint16(data[4:])), data[1]&^offloadECN
	if !isTCP || offloadType != layout.getOffloadType() || segmentSize < minSegmentSize || layout.payload > maxOffloadedHeaderSize ||
		needsChecksum && (start != layout.tcp || offset != tcpChecksumOffset) {
		return 0
	}
	pseudoSum := layout.sumPseudoHeader(frame)
	if needsChecksum {
		// The sender's sum also has the final destination of a source route.
		pseudoSum = binary.BigEndian.Uint16(frame[start+offset:])
	}
	return splitSegments(frame, layout, segmentSize, uint32(pseudoSum)+uint32(^foldSum(uint64(len(frame)-layout.tcp))), handle)
}

// maxOffloadedHeaderSize bounds the headers that each segment repeats.
const maxOffloadedHeaderSize = 256

func (layout *tcpLayout) getOffloadType() byte {
	if layout.isIPv6 {
		return offloadTCPv6
	}
	return offloadTCPv4
}

// splitSegments copies no payload: it writes the headers of each segment over the end of the previous one.
// pseudoSum is that of the pseudo-header without its length.
func splitSegments(frame []byte, layout tcpLayout, segmentSize int, pseudoSum uint32, handle func([]byte)) (frameCount int) {
	var template [maxOffloadedHeaderSize]byte
	copy(template[:], frame[:layout.payload])
	for start := 0; start == 0 || layout.payload+start < len(frame); start += segmentSize {
		end := min(layout.payload+start+segmentSize, len(frame))
		segment := frame[start:end:end]
		copy(segment, template[:layout.payload])
		tcp := segment[layout.tcp:]
		if !layout.isIPv6 {
			identification := segment[layout.ip+4:]
			binary.BigEndian.PutUint16(identification, binary.BigEndian.Uint16(identification)+uint16(frameCount))
		}
		layout.setIPLength(segment)
		binary.BigEndian.PutUint32(tcp[tcpSequenceOffset:], binary.BigEndian.Uint32(tcp[tcpSequenceOffset:])+uint32(start))
		tcp[tcpFlagsOffset] &^= selectFlag(start > 0, tcpCWR) | selectFlag(end < len(frame), tcpFIN|tcpPush)
		tcp[tcpChecksumOffset], tcp[tcpChecksumOffset+1] = 0, 0
		binary.BigEndian.PutUint16(tcp[tcpChecksumOffset:], computeChecksum(pseudoSum+uint32(len(tcp)), tcp))
		handle(segment)
		frameCount++
	}
	return frameCount
}

// Coalescer joins consecutive segments of one TCP connection into one frame with a virtio_net_hdr. The zero value is empty.
type Coalescer struct {
	data                    []byte
	layout                  tcpLayout
	segmentSize, frameCount int
	// isOpen means that a further segment may follow.
	isOpen bool
}

// Count returns the number of frames since the last TakeFrame.
func (coalescer *Coalescer) Count() int { return coalescer.frameCount }

// IsOpen reports whether AddFrame may accept a further frame.
func (coalescer *Coalescer) IsOpen() bool { return coalescer.isOpen }

// isPlainSegment reports whether frame is a segment with data, valid checksums and nothing that segmentation could not restore.
// The receiver verifies no checksum of a coalesced frame.
func isPlainSegment(frame []byte, layout *tcpLayout) bool {
	offset, length := layout.getLengthField(len(frame))
	headerSize := layout.tcp - layout.ip
	hasPlainIP := layout.isIPv6 && headerSize == ipv6HeaderSize ||
		!layout.isIPv6 && headerSize == ipv4HeaderSize && computeChecksum(0, frame[layout.ip:layout.tcp]) == 0
	return layout.payload < len(frame) && frame[layout.tcp+tcpFlagsOffset]&^(tcpPush|tcpECE) == tcpACK && hasPlainIP &&
		binary.BigEndian.Uint16(frame[offset:]) == length && computeChecksum(uint32(layout.sumPseudoHeader(frame)), frame[layout.tcp:]) == 0
}

// AddFrame copies frame, and reports whether it did. It always does if Count is zero.
func (coalescer *Coalescer) AddFrame(frame []byte) bool {
	if coalescer.frameCount == 0 {
		coalescer.data = append(append(coalescer.data[:0], make([]byte, OffloadHeaderSize)...), frame...)
		coalescer.layout, coalescer.isOpen = parseTCP(frame)
		coalescer.segmentSize, coalescer.frameCount = len(frame)-coalescer.layout.payload, 1
		coalescer.isOpen = coalescer.isOpen && coalescer.segmentSize >= minSegmentSize && frame[coalescer.layout.tcp+tcpFlagsOffset]&tcpPush == 0 &&
			isPlainSegment(frame, &coalescer.layout)
		return true
	}
	layout := &coalescer.layout
	size := len(frame) - layout.payload
	if !coalescer.isOpen || size <= 0 || size > coalescer.segmentSize || len(coalescer.data)-OffloadHeaderSize+size > maxCoalescedSize ||
		!coalescer.isNextSegment(frame) || !isPlainSegment(frame, layout) {
		return false
	}
	push := frame[layout.tcp+tcpFlagsOffset] & tcpPush
	coalescer.data = append(coalescer.data, frame[layout.payload:]...)
	coalescer.data[OffloadHeaderSize+layout.tcp+tcpFlagsOffset] |= push
	coalescer.frameCount++
	coalescer.isOpen = size == coalescer.segmentSize && push == 0
	return true
}

// isNextSegment compares each field that segmentation copies, ECN included.
func (coalescer *Coalescer) isNextSegment(frame []byte) bool {
	layout, first := &coalescer.layout, coalescer.data[OffloadHeaderSize:]
	isEqual := func(start, end int) bool { return string(frame[start:end]) == string(first[start:end]) }
	ip, tcp := layout.ip, layout.tcp
	if layout.isIPv6 {
		if !isEqual(0, ip+4) || !isEqual(ip+6, tcp+tcpSequenceOffset) {
			return false
		}
	} else if !isEqual(0, ip+2) || !isEqual(ip+6, ip+10) || !isEqual(ip+12, tcp+tcpSequenceOffset) ||
		binary.BigEndian.Uint16(frame[ip+4:])-binary.BigEndian.Uint16(first[ip+4:]) != uint16(coalescer.frameCount) {
		return false
	}
	return binary.BigEndian.Uint32(frame[tcp+tcpSequenceOffset:])-binary.BigEndian.Uint32(first[tcp+tcpSequenceOffset:]) == uint32(len(first)-layout.payload) &&
		isEqual(tcp+8, tcp+tcpFlagsOffset) && frame[tcp+tcpFlagsOffset]&^tcpPush == first[tcp+tcpFlagsOffset] &&
		isEqual(tcp+tcpFlagsOffset+1, tcp+tcpChecksumOffset) && isEqual(tcp+tcpChecksumOffset+2, layout.payload)
}

// TakeFrame empties the coalescer. The result starts with a virtio_net_hdr, and is valid until the next AddFrame.
func (coalescer *Coalescer) TakeFrame() []byte {
	data, layout := coalescer.data, &coalescer.layout
	if frame := data[OffloadHeaderSize:]; coalescer.frameCount > 1 {
		data[0], data[1] = offloadNeedsChecksum, layout.getOffloadType()
		for index, value := range [...]int{layout.payload, coalescer.segmentSize, layout.tcp, tcpChecksumOffset} {
			binary.NativeEndian.PutUint16(data[2+2*index:], uint16(value))
		}
		layout.setIPLength(frame)
		binary.BigEndian.PutUint16(frame[layout.tcp+tcpChecksumOffset:], layout.sumPseudoHeader(frame))
	}
	coalescer.frameCount, coalescer.isOpen = 0, false
	return data
}
