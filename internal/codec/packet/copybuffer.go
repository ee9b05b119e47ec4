package packet

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
)

// CopyBuffer holds the most recent copies of each tenant segment, and releases each at most once. A tenant segment may
// have as many as 2 * maxCopyCount leaves free, so its frames displace only its own copies.
type CopyBuffer struct {
	// byVNI has each tenant segment's copies in the order of retention.
	byVNI      map[fabric.VNI][]*retainedCopy
	byNumber   map[uint64]*retainedCopy
	byFirstID  map[CopyID]*retainedCopy
	nextNumber uint64
}

type retainedCopy struct {
	// packet is nil after its release.
	packet     *Packet
	number     uint64
	retainedAt fabric.Instant
	// firstID names the copy that another node had retained before, or is zero.
	firstID CopyID
}

// NewCopyBuffer returns an empty buffer. seed must differ from that of an earlier process of the node,
// or a late KindNack could release the copy of a frame that has been delivered.
func NewCopyBuffer(seed uint64) CopyBuffer { return CopyBuffer{nextNumber: Mix(seed)} }

// RetainCopy stores the frame of packet with the fields that its forwarding needs, and returns its number.
func (buffer *CopyBuffer) RetainCopy(now fabric.Instant, packet *Packet) uint64 {
	if buffer.byVNI == nil {
		buffer.byVNI, buffer.byNumber, buffer.byFirstID = map[fabric.VNI][]*retainedCopy{}, map[uint64]*retainedCopy{}, map[CopyID]*retainedCopy{}
	}
	for len(buffer.byVNI[packet.VNI]) >= max(1, 2*maxCopyCount-len(buffer.byNumber)) {
		buffer.deleteOldest(packet.VNI)
	}
	added := &retainedCopy{number: buffer.nextNumber, retainedAt: now, firstID: packet.CopyID, packet: &Packet{
		Kind: packet.Kind, VNI: packet.VNI, Rack: packet.Rack, SourceRack: packet.SourceRack, Ingress: packet.Ingress, Sequence: packet.Sequence,
		IsRedirected: packet.IsRedirected, Frame: slices.Clone(packet.Frame),
	}}
	buffer.byVNI[packet.VNI], buffer.byNumber[added.number] = append(buffer.byVNI[packet.VNI], added), added
	if added.firstID != (CopyID{}) && buffer.byFirstID[added.firstID] == nil {
		buffer.byFirstID[added.firstID] = added
	}
	buffer.nextNumber++
	return added.number
}

// RecordHop sets Visited[0] in the copy of a frame with id, which its switch tunnels to next.
func (buffer *CopyBuffer) RecordHop(id CopyID, next fabric.RouterID) {
	retained := buffer.byNumber[id.Number]
	if id.Rack != fabric.NoRack {
		retained = buffer.byFirstID[id]
	}
	if retained != nil && retained.packet != nil {
		retained.packet.Visited[0] = next
	}
}

// ReleaseCopy removes and returns the copy with number, or nil if there is none.
func (buffer *CopyBuffer) ReleaseCopy(number uint64) *Packet {
	return buffer.byNumber[number].release()
}

// ReleaseSecondCopy is ReleaseCopy for a frame that already had the CopyID id when it was retained.
func (buffer *CopyBuffer) ReleaseSecondCopy(id CopyID) *Packet { return buffer.byFirstID[id].release() }

// release accepts a nil copy.
func (retained *retainedCopy) release() (released *Packet) {
	if retained != nil {
		released, retained.packet = retained.packet, nil
	}
	return released
}

// ExpireCopies deletes the copies that are older than maxCopyAge.
func (buffer *CopyBuffer) ExpireCopies(now fabric.Instant) {
	for vni, copies := range buffer.byVNI {
		for ; len(copies) > 0 && now.Sub(copies[0].retainedAt) > maxCopyAge; copies = buffer.byVNI[vni] {
			buffer.deleteOldest(vni)
		}
	}
}

func (buffer *CopyBuffer) deleteOldest(vni fabric.VNI) {
	copies := buffer.byVNI[vni]
	oldest := copies[0]
	if delete(buffer.byNumber, oldest.number); buffer.byFirstID[oldest.firstID] == oldest {
		delete(buffer.byFirstID, oldest.firstID)
	}
	if copies[0], buffer.byVNI[vni] = nil, copies[1:]; len(copies) == 1 {
		delete(buffer.byVNI, vni)
	}
}
