package packet

import (
	"cmp"
	"encoding/binary"
	"math"

	"bilvane.example/evpn/api/fabric"
)

// An entry starts with flags(1) VNI(3) MAC(6) sequence(8). An announcement continues with IP(4),
// an ack with the winning sequence(8). With revisionFlag each sequence's revision(8) follows.
const (
	entryPrefixSize  = 18
	announcementSize = entryPrefixSize + 4
	ackSize          = entryPrefixSize + 8
	revisionSize     = 8

	// entryFlag is Announcement.IsDeleted or Ack.IsAccepted.
	entryFlag = 0x01
	// expiryFlag is Announcement.MayHaveExpired.
	expiryFlag = 0x02
	// queryFlag is Announcement.IsQuery.
	queryFlag = 0x04
	// deletedFlag is Ack.IsDeleted, and elsewhereFlag Ack.IsElsewhere.
	deletedFlag, elsewhereFlag = 0x02, 0x04
	revisionFlag               = 0x08
	// receiptFlag is Ack.IsReceipt.
	receiptFlag = 0x80
	// switchCountFlag means that Ack.HeardSwitchCount has the position of the winning sequence.
	switchCountFlag = 0x40
	// refusalShift is the position of Ack.Refusal in the flags.
	refusalShift = 4
)

const (
	// MaxAnnouncements is the number of announcements that fit MaxDatagramSize, even with revisions.
	MaxAnnouncements = (MaxDatagramSize - linkHeaderSize - lastSeenSize) / (announcementSize + revisionSize)
	// MaxAcks is the number of acks that fit MaxDatagramSize, even with revisions.
	MaxAcks = (MaxDatagramSize - linkHeaderSize) / (ackSize + 2*revisionSize)
)

// Announcement is a rack's statement that it hosts a managed VM, or has deleted it.
type Announcement struct {
	fabric.Key
	Sequence  fabric.Sequence
	Revision  fabric.Timestamp
	IP        fabric.IPv4
	IsDeleted bool
	// MayHaveExpired means that the rack has restarted or been without links since it first announced this version.
	MayHaveExpired bool
	// IsQuery claims nothing, and only asks for Ack.Refusal, and with a Sequence for Ack.WinningSequence.
	IsQuery bool
}

// Refusal is the setting of a switch that keeps a rack from hosting a VM.
type Refusal uint8

// The values of Refusal.
const (
	NotRefused Refusal = iota
	RefusedSegment
	RefusedAddressLimit
)

// Ack is a switch's answer to an announcement.
type Ack struct {
	fabric.Key
	// Sequence is the sequence number that was announced, or LastSeen.Announcement of an unmanaged VM.
	Sequence fabric.Sequence
	// WinningSequence is the sequence number of the record that the fabric holds.
	WinningSequence fabric.Sequence
	// Revision is the one that was announced. WinningRevision is sent only if that is not zero.
	Revision, WinningRevision fabric.Timestamp
	IsAccepted                bool
	// IsDeleted means that the accepted record, or else the winning one, is a tombstone. IsElsewhere means that the
	// winning one is of another rack.
	IsDeleted, IsElsewhere bool
	// Refusal comes with both numbers at zero.
	Refusal Refusal
	// IsReceipt decides nothing: a reflector has returned the route of Key, the only other field, and may not have stored it.
	// A switch sends it only after Packet.AcceptsReceipts.
	IsReceipt bool
	// HeardSwitchCount replaces WinningSequence in the acceptance of an unmanaged VM. It counts the sender, and each other
	// switch that has a working link to the rack and that the sender's reflectors hear. It is sent only after Packet.AcceptsSwitchCounts.
	HeardSwitchCount uint8
}

// NewDeferral returns the ack that the switch holds back the claims for key, because that is a duplicate address.
// It names no version, so a rack process of 0.3 ignores it.
func NewDeferral(key fabric.Key) Ack { return Ack{Key: key, IsElsewhere: true} }

// IsDeferral reports whether ack is a result of NewDeferral.
func (ack *Ack) IsDeferral() bool { return *ack == NewDeferral(ack.Key) }

func appendEntryPrefix(buffer []byte, key fabric.Key, sequence fabric.Sequence, isFlagSet bool) []byte {
	buffer = appendUint32(buffer, uint32(selectFlag(isFlagSet, entryFlag))<<24|uint32(key.VNI&fabric.MaxVNI))
	return binary.BigEndian.AppendUint64(key.MAC.AppendTo(buffer), uint64(sequence))
}

func decodeEntryPrefix(entry []byte) (key fabric.Key, sequence fabric.Sequence, isFlagSet bool) {
	key = fabric.Key{VNI: fabric.VNI(binary.BigEndian.Uint32(entry)) & fabric.MaxVNI, MAC: fabric.DecodeMAC(entry[4:])}
	return key, fabric.Sequence(binary.BigEndian.Uint64(entry[10:])), entry[0]&entryFlag != 0
}

// IsValidKey reports whether key can be a VM's address: a valid VNI and a unicast MAC that is
// neither zero nor reserved for probes.
func IsValidKey(key fabric.Key) bool {
	return key.VNI != 0 && key.VNI <= fabric.MaxVNI &&
		key.MAC != 0 && key.MAC <= fabric.BroadcastMAC && !key.MAC.IsMulticast() && !key.MAC.IsReserved()
}

func appendAnnouncements(buffer []byte, announcements []Announcement) []byte {
	for _, entry := range announcements {
		buffer = appendUint32(appendEntryPrefix(buffer, entry.Key, entry.Sequence, entry.IsDeleted), entry.IP)
		buffer[len(buffer)-announcementSize] |= selectFlag(entry.MayHaveExpired, expiryFlag) | selectFlag(entry.IsQuery, queryFlag) | selectFlag(entry.Revision != 0, revisionFlag)
		if entry.Revision != 0 {
			buffer = binary.BigEndian.AppendUint64(buffer, uint64(entry.Revision))
		}
	}
	return buffer
}

func decodeRevision(field []byte) fabric.Timestamp {
	return fabric.Timestamp(binary.BigEndian.Uint64(field))
}

func decodeAnnouncements(body []byte, packet *Packet) error {
	if len(body) > MaxDatagramSize-linkHeaderSize-lastSeenSize {
		return ErrLength
	}
	for len(body) > 0 {
		hasRevision := body[0]&revisionFlag != 0
		size := announcementSize + int(selectFlag(hasRevision, revisionSize))
		if len(body) < size {
			return ErrLength
		}
		entry := Announcement{IP: fabric.IPv4(binary.BigEndian.Uint32(body[entryPrefixSize:])), MayHaveExpired: body[0]&expiryFlag != 0, IsQuery: body[0]&queryFlag != 0}
		if entry.Key, entry.Sequence, entry.IsDeleted = decodeEntryPrefix(body); hasRevision {
			entry.Revision = decodeRevision(body[announcementSize:])
		}
		if !IsValidKey(entry.Key) || entry.Sequence > fabric.MaxSequence || hasRevision && entry.Revision <= 0 {
			return ErrValue
		}
		packet.Announcements, body = append(packet.Announcements, entry), body[size:]
	}
	return nil
}

func appendAcks(buffer []byte, acks []Ack) []byte {
	for _, entry := range acks {
		buffer = appendEntryPrefix(buffer, entry.Key, entry.Sequence, entry.IsAccepted)
		buffer = binary.BigEndian.AppendUint64(buffer, cmp.Or(uint64(entry.HeardSwitchCount), uint64(entry.WinningSequence)))
		buffer[len(buffer)-ackSize] |= byte(entry.Refusal)<<refusalShift | selectFlag(entry.IsReceipt, receiptFlag) | selectFlag(entry.HeardSwitchCount != 0, switchCountFlag) |
			selectFlag(entry.IsDeleted, deletedFlag) | selectFlag(entry.IsElsewhere, elsewhereFlag) | selectFlag(entry.Revision != 0, revisionFlag)
		if entry.Revision != 0 {
			buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, uint64(entry.Revision)), uint64(entry.WinningRevision))
		}
	}
	return buffer
}

func decodeAcks(body []byte, packet *Packet) error {
	if len(body) > MaxDatagramSize-linkHeaderSize {
		return ErrLength
	}
	for len(body) > 0 {
		hasRevision := body[0]&revisionFlag != 0
		size := ackSize + int(selectFlag(hasRevision, 2*revisionSize))
		if len(body) < size {
			return ErrLength
		}
		entry := Ack{
			WinningSequence: fabric.Sequence(binary.BigEndian.Uint64(body[entryPrefixSize:])), Refusal: Refusal(body[0] &^ (receiptFlag | switchCountFlag) >> refusalShift),
			IsDeleted: body[0]&deletedFlag != 0, IsElsewhere: body[0]&elsewhereFlag != 0, IsReceipt: body[0]&receiptFlag != 0,
		}
		if entry.Key, entry.Sequence, entry.IsAccepted = decodeEntryPrefix(body); hasRevision {
			entry.Revision, entry.WinningRevision = decodeRevision(body[ackSize:]), decodeRevision(body[ackSize+revisionSize:])
		}
		if !IsValidKey(entry.Key) || max(entry.Sequence, entry.WinningSequence) > fabric.MaxSequence || entry.Refusal > RefusedAddressLimit ||
			hasRevision && (entry.Revision <= 0 || entry.WinningRevision < 0) {
			return ErrValue
		}
		if body[0]&switchCountFlag != 0 {
			if entry.WinningSequence == 0 || entry.WinningSequence > math.MaxUint8 {
				return ErrValue
			}
			entry.HeardSwitchCount, entry.WinningSequence = uint8(entry.WinningSequence), 0
		}
		packet.Acks, body = append(packet.Acks, entry), body[size:]
	}
	return nil
}
