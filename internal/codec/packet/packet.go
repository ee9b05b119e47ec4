// Package packet encodes and decodes the datagrams of the data channel, and the Ethernet frames
// inside them. Nothing allocates once the caller's buffers have grown.
//
// Every datagram is Geneve (RFC 8926) with exactly one option, of an experimental class. The
// option's type is the Kind with the critical bit set. Its data starts with a format version (1
// byte), flags (1) and a Stamp (2), and continues by kind:
//
//	kind            option fields (bytes)                                          payload
//	LinkFrame       rack(4)                                                        frame
//	Unicast         ingress(4) source rack(4) sender(4) token(8) rack(4) seq(8)    frame
//	Broadcast       ingress(4) source rack(4) sender(4) token(8) racks(4 each)     frame
//	EchoRequest     sender(4) token(8)                                             none
//	EchoReply       sender(4) token(8)                                             none
//	ProbeRelay      sender(4) rack(4) received(8)                                  frame
//	Announcements   rack(4)                                                        entries
//	Acks        rack(4)                                                        entries
//	PathRequest     sender(4) rack(4) ingress(4) requested(8) relayed(8)           none
//	PathReply       the same, quality(4)                                           none
//	RouteRelay      sender(4) rack(4)                                              entries
//	Holdover        rack(4) time(8)                                                none
//	FailureNotice   sender(4) suspect(4)                                           none
//	FloodLease      rack(4) requested(8)                                           none
//	IdleQuery         rack(4) requested(8) idle time(20)                               optional stay end(8)
//	Migration       rack(4) target(4) VNI(4) MAC(6) padding(2)                     none
//	Nack            sender(4) rack(4) target(4) excluded rack(4) copy ID(16)       none
//	LinkProbe       rack(4)                                                        none
//	LinkAck         rack(4)                                                        none
//	Routing         rack(4)                                                        entries
//	Settings        sender(4) rack(4) source(4) target(4) requested(8) key(12)     part of the settings
//
// LinkFrame, ProbeRelay and Announcements may add a LastSeen to their fields, and LinkFrame and Unicast then a CopyID.
// A Unicast may have an excluded rack(4) instead. On a link, a PathRequest
// has the epoch in place of the ingress.
//
// Kinds without a frame set the O bit, and have VNI 0 and the local experimental EtherType.
package packet

import (
	"encoding/binary"
	"errors"

	"bilvane.example/evpn/api/fabric"
)

// Kind is the type of a datagram.
type Kind uint8

const (
	// KindLinkFrame is a frame between a rack and a switch: Rack, VNI, IsManaged, IsRepeat, IsSuperseded, IsFromPort, IsNewLocationEpoch, IsDeclared,
	// AwaitsReturn, IsRackLocal, LastSeen, Stamp or
	// from a rack SendTime, CopyID, Frame.
	KindLinkFrame Kind = iota + 1
	// KindUnicast is a tunneled frame for one rack: VNI, Ingress, SourceRack, Rack, Sequence,
	// IsRedirected, Sender, EchoToken, SendTime in place of the stamp, CopyID or ExcludedRack, Frame.
	KindUnicast
	// KindBroadcast is a tunneled frame for the racks that it names: VNI, Ingress, SourceRack,
	// Racks, IsRedirected, IsForced, Sender, EchoToken, SendTime in place of the stamp, Frame.
	KindBroadcast
	// KindEchoRequest asks a tunnel endpoint for a KindEchoReply: Sender, EchoToken, IsAlert, ProbeSize.
	KindEchoRequest
	// KindEchoReply returns the token of an echo request: Sender, EchoToken.
	KindEchoReply
	// KindProbeRelay passes a probe reply or a VM's announcement to a sibling switch: Sender, Rack, ReceivedAt,
	// VNI, IsManaged, IsRepeat, IsNewLocationEpoch, IsDeclared, IsOptional, LastSeen, Frame.
	KindProbeRelay
	// KindAnnouncements reports managed VMs from a rack to a switch: Rack, LastSeen, Announcements.
	KindAnnouncements
	// KindAcks answers announcements, from a switch to a rack: Rack, Acks.
	KindAcks
	// KindPathRequest asks whether the receiver can deliver into Rack: Sender, Rack, Ingress,
	// RequestedAt, RelayedAt, IsRelayed. On a link it measures the round trip, and has HasRevisions, and LastSeen.Epoch
	// instead of Sender and Ingress.
	KindPathRequest
	// KindPathReply returns the fields of a request, Quality and IsLossy, or on a link AcceptsReceipts and AcceptsSwitchCounts. With a RequestedAt of zero it
	// answers a tunneled frame for a link that is not good, or lossy.
	KindPathReply
	// KindRouteRelay passes the confirmed routes of unmanaged VMs to a sibling: Sender, Rack, Announcements.
	KindRouteRelay
	// KindHoldover carries fabric time between a switch and its rack: Rack, and the time in ReceivedAt. Zero
	// from a switch asks for the rack's, and zero from a rack means that it has none.
	KindHoldover
	// KindFailureNotice tells the switches without reflectors that a sibling does not answer: Sender, Suspect.
	KindFailureNotice
	// KindFloodLease asks a rack for the right to deliver third-party broadcasts, and returns as the grant: Rack, RequestedAt.
	KindFloodLease
	// KindIdleQuery asks a rack how long a MAC has been silent, and returns as the answer: Rack, RequestedAt, IdleQuery.
	KindIdleQuery
	// KindMigration tells a switch that a VM will move from or to its rack: Rack, Key, Target.
	// Without a Target, the VM has left as the last port of its tenant segment.
	KindMigration
	// KindNack reports that a frame has reached no VM, and belongs in Target: CopyID, Target, ExcludedRack, and Rack on a link or else Sender.
	KindNack
	// KindLinkProbe asks for a KindLinkAck without a frame: Rack, Stamp, ProbeSize.
	KindLinkProbe
	// KindLinkAck returns the stamp of a KindLinkFrame or KindLinkProbe, on the liveness channel: Rack, Stamp.
	KindLinkAck
)

// Stamp asks the other end of a link for a KindLinkAck, unless it is zero. Only its sender interprets it.
type Stamp uint16

// LinkQuality orders the links of a rack by how likely they are to deliver a frame in time.
type LinkQuality uint8

const (
	// LinkUnusable is a link that is down.
	LinkUnusable LinkQuality = iota
	// LinkFlapping has carrier, and its BFD session has only just failed.
	LinkFlapping
	// LinkSlow is up, with a long round trip.
	LinkSlow
	// LinkUnmeasured has just come up, and its round trip is not known yet.
	LinkUnmeasured
	// LinkGood is up, with a short round trip.
	LinkGood
)

const (
	// MaxDatagramSize is the largest UDP payload that an IPv4 MTU of 1500 carries unfragmented.
	MaxDatagramSize = 1472
	// MaxBroadcastRacks bounds Packet.Racks.
	MaxBroadcastRacks = 8
	// MaxHeaderSize is the size of the largest encapsulation.
	MaxHeaderSize = broadcastHeaderSize + 4*MaxBroadcastRacks
	// DefaultMaxFrameSize is the largest Ethernet frame that fits MaxDatagramSize in every encapsulation.
	// Decode accepts longer frames. Package mtu has a node's limit.
	DefaultMaxFrameSize = MaxDatagramSize - MaxHeaderSize
)

const (
	formatVersion = 2
	optionClass   = 0xff45

	geneveControl  = 0x80
	geneveCritical = 0x40
	optionCritical = 0x80

	protocolEthernet = 0x6558
	protocolControl  = 0x88b5

	flagManaged    = 0x01
	flagRedirected = 0x02
	flagForced     = 0x04
	flagRelayed    = 0x08
	flagAlert      = 0x10
	flagRepeat     = 0x20
	flagSuperseded = 0x40
	flagOptional   = 0x80
	// These reuse a bit that their kind does not otherwise define.
	flagFromPort         = flagForced
	flagDeclared         = flagRelayed
	flagDated            = flagOptional
	flagAwaitsReturn     = flagRedirected
	flagLossy            = flagAlert
	flagReceipts         = flagSuperseded
	flagSwitchCounts     = flagForced
	flagNewLocationEpoch = flagAlert
	flagRevisions        = flagManaged

	geneveHeaderSize = 8
	// prefixSize covers the Geneve header, the option header, the format version and the flags.
	prefixSize          = geneveHeaderSize + 4 + 4
	linkHeaderSize      = prefixSize + 4
	broadcastHeaderSize = prefixSize + 20
)

// headerSizes is the header size of each kind. KindBroadcast adds 4 bytes for each rack.
var headerSizes = [...]int{
	KindLinkFrame:     linkHeaderSize,
	KindUnicast:       prefixSize + 32,
	KindBroadcast:     broadcastHeaderSize,
	KindEchoRequest:   prefixSize + 12,
	KindEchoReply:     prefixSize + 12,
	KindProbeRelay:    prefixSize + 16,
	KindAnnouncements: linkHeaderSize,
	KindAcks:          linkHeaderSize,
	KindPathRequest:   prefixSize + 28,
	KindPathReply:     prefixSize + 32,
	KindRouteRelay:    prefixSize + 8,
	KindHoldover:      prefixSize + 12,
	KindFailureNotice: prefixSize + 8,
	KindFloodLease:    prefixSize + 12,
	KindIdleQuery:     prefixSize + 12 + idleQuerySize,
	KindMigration:     prefixSize + 8 + migrationKeySize,
	KindNack:          prefixSize + 16 + copyIDSize,
	KindLinkProbe:     linkHeaderSize,
	KindLinkAck:       linkHeaderSize,
	KindRouting:       linkHeaderSize,
	KindSettings:      settingsHeaderSize,
}

func (kind Kind) hasStamp() bool {
	return kind == KindLinkFrame || kind == KindLinkProbe || kind == KindLinkAck
}

// HasFrame reports whether datagrams of this kind carry an Ethernet frame and a VNI.
func (kind Kind) HasFrame() bool { return kind <= KindBroadcast || kind == KindProbeRelay }

// The errors of Decode.
var (
	ErrLength  = errors.New("packet: a length does not match the datagram or its kind")
	ErrHeader  = errors.New("packet: expected a Geneve version 0 header with one option of class 0xff45")
	ErrVersion = errors.New("packet: format version is not 2: run the same release on both nodes")
	ErrKind    = errors.New("packet: unknown option type")
	ErrValue   = errors.New("packet: a VNI, rack ID, MAC address, sequence number or link quality is out of range")
)

// Packet is one datagram. Each Kind lists the fields that it uses. Append ignores the other fields
// and Decode zeroes them, keeping the capacity of the slices.
type Packet struct {
	Kind Kind
	// IsManaged marks a frame that a managed VM sent. A switch never numbers such a VM.
	IsManaged bool
	// IsRepeat marks a frame of an unmanaged VM that has not left since a switch accepted its announcement.
	IsRepeat bool
	// IsSuperseded marks a probe of a VM that the switch has in another rack.
	IsSuperseded bool
	// IsFromPort marks a frame that a real guest has sent itself, unlike an announcement that its rack sends for it.
	// From a switch, it marks a frame on behalf of a VM of that rack, which is to be delivered as if its port had sent it.
	IsFromPort bool
	// IsNewLocationEpoch marks a frame of an emulated VM whose location epoch no switch has accepted. Only the start of that location epoch is evidence of the VM.
	IsNewLocationEpoch bool
	// IsDeclared marks a frame whose IPClaim is for an IP that is declared for its sender.
	IsDeclared bool
	// AwaitsReturn marks a frame that the rack has not delivered to its own guests. The switch returns it, unless it refuses its IPClaim.
	AwaitsReturn bool
	// IsRackLocal marks a frame with AwaitsReturn and IsFromPort that no other rack may get. It is encoded by the lack of flagFromPort.
	IsRackLocal bool
	// IsOptional marks a relayed announcement that only a sibling in another component of the mesh needs.
	IsOptional bool
	// IsRedirected marks a packet that must not be tunneled again.
	IsRedirected bool
	// IsForced marks a broadcast whose ingress bypassed the elected designated forwarder.
	IsForced bool
	// IsRelayed lets the receiver pass a path request on, and marks a path reply that was passed back.
	IsRelayed bool
	// IsAlert tells a sibling that most of the sender's tunnels seem to have failed.
	IsAlert bool
	// IsLossy marks a path reply for a link that loses packets.
	IsLossy bool
	// AcceptsReceipts marks the path reply of a rack that decodes Ack.IsReceipt.
	AcceptsReceipts bool
	// AcceptsSwitchCounts does the same for Ack.HeardSwitchCount. A rack process of 0.4 discards a datagram that has one.
	AcceptsSwitchCounts bool
	// HasRevisions marks a path request on a link. Without it, a rack process of 0.3 sends no Announcement.Revision.
	HasRevisions bool
	Quality      LinkQuality
	Stamp        Stamp
	SendTime     SendTime
	VNI          fabric.VNI
	// Rack is the rack of the link, or the destination of KindUnicast.
	Rack fabric.RackID
	// SourceRack is fabric.NoRack for a frame that its ingress has routed or originated.
	SourceRack fabric.RackID
	// Target is the rack to which the VM with Key migrates.
	Target fabric.RackID
	Key    fabric.Key
	CopyID CopyID
	// ExcludedRack marks a released copy. That rack has received the frame already, or is its source.
	ExcludedRack fabric.RackID
	// Visited is not encoded. In a released copy it has the first and the last switch to which the original has gone, or zero.
	Visited [2]fabric.RouterID
	// Ingress is the switch that received the frame from SourceRack, or that started a path request.
	Ingress fabric.RouterID
	// Sender is the switch that sent this datagram.
	Sender fabric.RouterID
	// Suspect is the switch that a notice reports.
	Suspect fabric.RouterID
	// Sequence is the version of the destination's address record at the switch that chose Rack.
	Sequence fabric.Sequence
	// ReceivedAt is when the sender of a relayed frame got it from the rack.
	ReceivedAt fabric.Timestamp
	LastSeen   LastSeen
	IdleQuery  IdleQuery
	// EchoToken in a tunneled frame asks for a KindEchoReply to Sender, unless it is zero.
	EchoToken uint64
	// RequestedAt and RelayedAt are when Ingress and a relay sent a path request, each by its own clock.
	// On a link, RelayedAt identifies a query for the rack's end marker, and the rack returns it while it is announcing.
	RequestedAt, RelayedAt fabric.Instant
	// ProbeSize pads a request to the size of a datagram with a frame of that size, unless it is zero. Decode ignores the padding.
	ProbeSize int
	// Frame aliases the payload given to Decode, and has at least EthernetHeaderSize bytes.
	Frame []byte
	// Body aliases the payload given to Decode. Package vrf encodes that of KindRouting, and package rack that of KindSettings.
	Body []byte
	// Racks holds 1 to MaxBroadcastRacks destinations.
	Racks []fabric.RackID
	// Announcements holds at most MaxAnnouncements entries.
	Announcements []Announcement
	// Acks holds at most MaxAcks entries.
	Acks []Ack
}

// Append appends the datagram of packet to buffer. To re-encapsulate a frame, Decode it, change
// Kind and the fields of that kind, and Append it to a reused buffer.
func Append(buffer []byte, packet *Packet) []byte {
	buffer = appendPrefix(buffer, packet)
	switch packet.Kind {
	case KindLinkFrame:
		buffer = appendLastSeen(appendUint32(buffer, packet.Rack), packet)
	case KindUnicast:
		buffer = appendUint32(appendTunnelFields(buffer, packet), packet.Rack)
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(packet.Sequence))
	case KindBroadcast:
		buffer = appendTunnelFields(buffer, packet)
		for _, rack := range packet.Racks {
			buffer = appendUint32(buffer, rack)
		}
	case KindProbeRelay:
		buffer = appendUint32(appendUint32(buffer, packet.Sender), packet.Rack)
		buffer = appendLastSeen(binary.BigEndian.AppendUint64(buffer, uint64(packet.ReceivedAt)), packet)
	case KindLinkProbe, KindLinkAck:
		return appendProbePadding(appendUint32(buffer, packet.Rack), packet)
	case KindHoldover:
		return binary.BigEndian.AppendUint64(appendUint32(buffer, packet.Rack), uint64(packet.ReceivedAt))
	case KindIdleQuery:
		return appendIdleQuery(binary.BigEndian.AppendUint64(appendUint32(buffer, packet.Rack), uint64(packet.RequestedAt)), &packet.IdleQuery)
	case KindMigration:
		return appendMigration(buffer, packet)
	case KindNack:
		return appendNack(buffer, packet)
	case KindFloodLease:
		return binary.BigEndian.AppendUint64(appendUint32(buffer, packet.Rack), uint64(packet.RequestedAt))
	case KindFailureNotice:
		return appendUint32(appendUint32(buffer, packet.Sender), packet.Suspect)
	case KindPathRequest, KindPathReply:
		return appendPathFields(buffer, packet)
	case KindEchoRequest, KindEchoReply:
		return appendProbePadding(appendEchoFields(buffer, packet), packet)
	case KindAnnouncements:
		return appendAnnouncements(appendLastSeen(appendUint32(buffer, packet.Rack), packet), packet.Announcements)
	case KindRouteRelay:
		return appendAnnouncements(appendUint32(appendUint32(buffer, packet.Sender), packet.Rack), packet.Announcements)
	case KindRouting:
		return append(appendUint32(buffer, packet.Rack), packet.Body...)
	case KindSettings:
		return appendSettings(buffer, packet)
	case KindAcks:
		return appendAcks(appendUint32(buffer, packet.Rack), packet.Acks)
	}
	if packet.hasCopyID() {
		buffer = appendCopyID(buffer, &packet.CopyID)
	} else if packet.hasExcludedRack() {
		buffer = appendUint32(buffer, packet.ExcludedRack)
	}
	return append(buffer, packet.Frame...)
}

// appendProbePadding makes a datagram without a frame as large as any with a frame of packet.ProbeSize.
func appendProbePadding(buffer []byte, packet *Packet) []byte {
	if packet.ProbeSize == 0 {
		return buffer
	}
	return append(buffer, make([]byte, MaxHeaderSize-headerSizes[packet.Kind]+packet.ProbeSize)...)
}

func appendPrefix(buffer []byte, packet *Packet) []byte {
	headerSize := headerSizes[packet.Kind]
	if packet.Kind == KindBroadcast {
		headerSize += 4 * len(packet.Racks)
	} else if packet.hasLastSeen() {
		headerSize += lastSeenSize
	}
	if packet.hasCopyID() {
		headerSize += copyIDSize
	} else if packet.hasExcludedRack() {
		headerSize += excludedRackSize
	}
	geneve, option := encodeFixedPrefix(packet.Kind, uint64(headerSize-geneveHeaderSize)/4)
	if packet.Kind.HasFrame() {
		geneve |= uint64(packet.VNI&fabric.MaxVNI) << 8
	}
	flags := selectFlag(packet.IsManaged, flagManaged) | selectFlag(packet.IsRepeat, flagRepeat) | selectFlag(packet.IsRedirected, flagRedirected) |
		selectFlag(packet.IsForced, flagForced) | selectFlag(packet.IsRelayed, flagRelayed) | selectFlag(packet.IsAlert, flagAlert) |
		selectFlag(packet.IsOptional, flagOptional) | selectFlag(packet.IsSuperseded, flagSuperseded)
	switch packet.Kind {
	case KindLinkFrame:
		flags = flags&^(flagFromPort|flagNewLocationEpoch|flagDeclared|flagAwaitsReturn) | selectFlag(packet.IsFromPort && !packet.IsRackLocal, flagFromPort) |
			selectFlag(packet.IsNewLocationEpoch, flagNewLocationEpoch) | selectFlag(packet.IsDeclared, flagDeclared) | selectFlag(packet.AwaitsReturn, flagAwaitsReturn)
		flags = flags&^flagDated | selectFlag(packet.SendTime != 0, flagDated)
	case KindProbeRelay:
		flags = flags&^(flagNewLocationEpoch|flagDeclared) | selectFlag(packet.IsNewLocationEpoch, flagNewLocationEpoch) | selectFlag(packet.IsDeclared, flagDeclared)
	case KindPathRequest:
		flags = flags&^flagRevisions | selectFlag(packet.HasRevisions, flagRevisions)
	case KindPathReply:
		flags = flags&^(flagLossy|flagReceipts) | selectFlag(packet.IsLossy, flagLossy) | selectFlag(packet.AcceptsReceipts, flagReceipts)
		flags = flags&^flagSwitchCounts | selectFlag(packet.AcceptsSwitchCounts, flagSwitchCounts)
	default:
	}
	option |= uint64(flags&getFlagMask(packet.Kind)) << 16
	if packet.Kind.hasSendTime(flags) {
		option |= uint64(packet.SendTime)
	} else if packet.Kind.hasStamp() {
		option |= uint64(packet.Stamp)
	}
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, geneve), option)
}

// flagMasks holds the flags that each kind defines.
var flagMasks = [len(headerSizes)]byte{
	KindLinkFrame:  flagManaged | flagRepeat | flagSuperseded | flagFromPort | flagNewLocationEpoch | flagDated | flagDeclared | flagAwaitsReturn,
	KindProbeRelay: flagManaged | flagRepeat | flagOptional | flagNewLocationEpoch | flagDeclared,
	KindUnicast:    flagRedirected, KindBroadcast: flagRedirected | flagForced,
	KindEchoRequest: flagAlert, KindPathRequest: flagRelayed | flagRevisions, KindPathReply: flagRelayed | flagLossy | flagReceipts | flagSwitchCounts,
}

func getFlagMask(kind Kind) byte { return flagMasks[kind] }

// selectFlag has the form that the compiler makes branchless.
func selectFlag(isSet bool, flag byte) byte {
	var bit byte
	if isSet {
		bit = 1
	}
	return bit * flag
}

func appendUint32[T ~uint32](buffer []byte, value T) []byte {
	return binary.BigEndian.AppendUint32(buffer, uint32(value))
}

func appendTunnelFields(buffer []byte, packet *Packet) []byte {
	return appendEchoFields(appendUint32(appendUint32(buffer, packet.Ingress), packet.SourceRack), packet)
}

func appendEchoFields(buffer []byte, packet *Packet) []byte {
	return binary.BigEndian.AppendUint64(appendUint32(buffer, packet.Sender), packet.EchoToken)
}

// Decode parses payload into packet. After an error the contents of packet are unspecified.
// Every VNI, rack ID and sequence number of an accepted packet is in its valid range.
func Decode(payload []byte, packet *Packet) error {
	headerSize, err := decodePrefix(payload, packet)
	if err != nil {
		return err
	}
	fields, body := payload[prefixSize:headerSize], payload[headerSize:]
	if packet.Kind.HasFrame() {
		packet.VNI, packet.Frame = fabric.VNI(binary.BigEndian.Uint32(payload[4:])>>8), body
		if len(body) < EthernetHeaderSize {
			return ErrLength
		}
		if packet.VNI == 0 {
			return ErrValue
		}
	}
	if size := headerSizes[packet.Kind]; headerSize > size && packet.Kind != KindBroadcast && !decodeOptionalFields(payload[size:headerSize], packet) {
		return ErrValue
	}
	isValid := true
	switch packet.Kind {
	case KindLinkFrame, KindLinkProbe, KindLinkAck:
		isValid = decodeRack(fields, &packet.Rack)
	case KindUnicast:
		packet.Sequence = fabric.Sequence(binary.BigEndian.Uint64(fields[24:]))
		isValid = decodeTunnelFields(fields, packet) && decodeRack(fields[20:], &packet.Rack) &&
			packet.Sequence <= fabric.MaxSequence
	case KindBroadcast:
		isValid = decodeTunnelFields(fields, packet)
		for racks := fields[20:]; isValid && len(racks) > 0; racks = racks[4:] {
			packet.Racks = append(packet.Racks, fabric.NoRack)
			isValid = decodeRack(racks, &packet.Racks[len(packet.Racks)-1])
		}
	case KindHoldover:
		packet.ReceivedAt = fabric.Timestamp(binary.BigEndian.Uint64(fields[4:]))
		isValid = decodeRack(fields, &packet.Rack) && fabric.Sequence(packet.ReceivedAt) <= fabric.MaxSequence
	case KindIdleQuery:
		packet.RequestedAt = fabric.Instant(binary.BigEndian.Uint64(fields[4:]))
		isValid = decodeRack(fields, &packet.Rack) && decodeIdleQuery(fields[12:], body, &packet.IdleQuery)
	case KindMigration:
		isValid = decodeMigration(fields, packet)
	case KindNack:
		isValid = decodeNack(fields, packet)
	case KindFloodLease:
		packet.RequestedAt, isValid = fabric.Instant(binary.BigEndian.Uint64(fields[4:])), decodeRack(fields, &packet.Rack)
	case KindFailureNotice:
		packet.Sender, packet.Suspect = fabric.RouterID(binary.BigEndian.Uint32(fields)), fabric.RouterID(binary.BigEndian.Uint32(fields[4:]))
	case KindPathRequest, KindPathReply:
		isValid = decodePathFields(fields, packet)
	case KindProbeRelay:
		packet.Sender = fabric.RouterID(binary.BigEndian.Uint32(fields))
		packet.ReceivedAt = fabric.Timestamp(binary.BigEndian.Uint64(fields[8:]))
		isValid = decodeRack(fields[4:], &packet.Rack) && packet.ReceivedAt >= 0
	case KindEchoRequest, KindEchoReply:
		decodeEchoFields(fields, packet)
	case KindAnnouncements:
		isValid, err = decodeRack(fields, &packet.Rack), decodeAnnouncements(body, packet)
	case KindRouteRelay:
		packet.Sender = fabric.RouterID(binary.BigEndian.Uint32(fields))
		isValid, err = decodeRack(fields[4:], &packet.Rack), decodeAnnouncements(body, packet)
	case KindRouting:
		isValid, packet.Body = decodeRack(fields, &packet.Rack), body
	case KindSettings:
		isValid = decodeSettings(fields, body, packet)
	case KindAcks:
		isValid, err = decodeRack(fields, &packet.Rack), decodeAcks(body, packet)
	}
	if !isValid {
		return ErrValue
	}
	return err
}

// PeekFrame returns the VNI, the frame and for KindUnicast the sender that Decode would return, or a nil frame
// for a datagram without one. It validates only the length, so the result is a hint.
func PeekFrame(payload []byte) (vni fabric.VNI, sender fabric.RouterID, frame []byte) {
	const senderOffset = prefixSize + 8
	if len(payload) < senderOffset+4 || binary.BigEndian.Uint16(payload[2:]) != protocolEthernet {
		return 0, 0, nil
	}
	headerSize := geneveHeaderSize + 4*int(payload[0])
	if len(payload) < headerSize+EthernetHeaderSize {
		return 0, 0, nil
	}
	if Kind(payload[10]^optionCritical) == KindUnicast {
		sender = fabric.RouterID(binary.BigEndian.Uint32(payload[senderOffset:]))
	}
	return fabric.VNI(binary.BigEndian.Uint32(payload[4:]) >> 8), sender, payload[headerSize:]
}

// PeekEchoReply returns the sender of a KindEchoReply, or zero. Like PeekFrame it is a hint.
func PeekEchoReply(payload []byte) fabric.RouterID {
	if len(payload) != headerSizes[KindEchoReply] || Kind(payload[10]^optionCritical) != KindEchoReply {
		return 0
	}
	return fabric.RouterID(binary.BigEndian.Uint32(payload[prefixSize:]))
}

// decodePrefix resets packet, sets its kind and flags, and returns the size of the whole header.
func decodePrefix(payload []byte, packet *Packet) (int, error) {
	if len(payload) < prefixSize {
		return 0, ErrLength
	}
	optionWords := payload[0]
	if optionWords>>6 != 0 || binary.BigEndian.Uint16(payload[8:]) != optionClass || payload[11]&0x1f != optionWords-1 {
		return 0, ErrHeader
	}
	if payload[12] != formatVersion {
		return 0, ErrVersion
	}
	kind := Kind(payload[10] ^ optionCritical)
	if kind < KindLinkFrame || int(kind) >= len(headerSizes) || headerSizes[kind] == 0 {
		return 0, ErrKind
	}
	if kind.HasFrame() != (binary.BigEndian.Uint16(payload[2:]) == protocolEthernet) {
		return 0, ErrHeader
	}
	headerSize := geneveHeaderSize + 4*int(optionWords)
	isSizeValid := headerSize == headerSizes[kind] || kind.isOptionalSize(headerSize-headerSizes[kind])
	if kind == KindBroadcast {
		isSizeValid = headerSize > broadcastHeaderSize && headerSize <= MaxHeaderSize
	}
	if !isSizeValid || headerSize > len(payload) {
		return 0, ErrLength
	}
	flags := payload[13] & getFlagMask(kind)
	if packet.IsDeclared, packet.AwaitsReturn = false, false; kind == KindLinkFrame || kind == KindProbeRelay {
		packet.IsDeclared, packet.AwaitsReturn = flags&flagDeclared != 0, flags&flagAwaitsReturn != 0
		flags &^= flagDeclared | flagAwaitsReturn
	}
	if packet.Kind, packet.Stamp, packet.SendTime = kind, 0, 0; kind.hasSendTime(flags) {
		packet.SendTime = SendTime(binary.BigEndian.Uint16(payload[14:]))
	} else if kind.hasStamp() {
		packet.Stamp = Stamp(binary.BigEndian.Uint16(payload[14:]))
	}
	packet.IsManaged, packet.IsRedirected, packet.IsForced = kind != KindPathRequest && flags&flagManaged != 0, flags&flagRedirected != 0, kind == KindBroadcast && flags&flagForced != 0
	packet.IsFromPort, packet.IsLossy, packet.ProbeSize = kind == KindLinkFrame && flags&flagFromPort != 0, kind == KindPathReply && flags&flagLossy != 0, 0
	packet.IsRackLocal, packet.IsFromPort = packet.AwaitsReturn && !packet.IsFromPort, packet.IsFromPort || packet.AwaitsReturn
	packet.IsNewLocationEpoch = (kind == KindLinkFrame || kind == KindProbeRelay) && flags&flagNewLocationEpoch != 0
	packet.HasRevisions = kind == KindPathRequest && flags&flagRevisions != 0
	packet.IsRepeat, packet.IsOptional, packet.IsSuperseded = flags&flagRepeat != 0, kind == KindProbeRelay && flags&flagOptional != 0, kind == KindLinkFrame && flags&flagSuperseded != 0
	packet.AcceptsReceipts, packet.AcceptsSwitchCounts = kind == KindPathReply && flags&flagReceipts != 0, kind == KindPathReply && flags&flagSwitchCounts != 0
	packet.IsRelayed, packet.IsAlert, packet.Quality, packet.RequestedAt, packet.RelayedAt = flags&flagRelayed != 0, kind == KindEchoRequest && flags&flagAlert != 0, 0, 0, 0
	packet.VNI, packet.Rack, packet.SourceRack, packet.Ingress, packet.Sender, packet.Suspect = 0, 0, 0, 0, 0, 0
	packet.Sequence, packet.ReceivedAt, packet.EchoToken, packet.Frame, packet.LastSeen, packet.IdleQuery = 0, 0, 0, nil, LastSeen{}, IdleQuery{}
	packet.Target, packet.ExcludedRack, packet.Key, packet.CopyID, packet.Body, packet.Visited = 0, 0, fabric.Key{}, CopyID{}, nil, [2]fabric.RouterID{}
	packet.Racks, packet.Announcements, packet.Acks = packet.Racks[:0], packet.Announcements[:0], packet.Acks[:0]
	return headerSize, nil
}

// isOptionalSize reports whether the optional fields may add size bytes to the header of kind.
func (kind Kind) isOptionalSize(size int) bool {
	return size == lastSeenSize && kind.mayHaveLastSeen() || size == copyIDSize && kind.mayHaveCopyID() ||
		size == lastSeenSize+copyIDSize && kind == KindLinkFrame || size == excludedRackSize && kind == KindUnicast
}

func decodeOptionalFields(fields []byte, packet *Packet) (isValid bool) {
	if len(fields) == excludedRackSize {
		return decodeRack(fields, &packet.ExcludedRack)
	}
	return (len(fields) == copyIDSize || decodeLastSeen(fields, &packet.LastSeen)) &&
		(len(fields) == lastSeenSize || decodeCopyID(fields[len(fields)-copyIDSize:], &packet.CopyID))
}

func decodeRack(field []byte, rack *fabric.RackID) (isValid bool) {
	*rack = fabric.RackID(binary.BigEndian.Uint32(field))
	return *rack != fabric.NoRack && *rack <= fabric.MaxRackID
}

func decodeTunnelFields(fields []byte, packet *Packet) (isValid bool) {
	packet.Ingress = fabric.RouterID(binary.BigEndian.Uint32(fields))
	decodeEchoFields(fields[8:], packet)
	return decodeRack(fields[4:], &packet.SourceRack) || packet.SourceRack == fabric.NoRack
}

func decodeEchoFields(fields []byte, packet *Packet) {
	packet.Sender = fabric.RouterID(binary.BigEndian.Uint32(fields))
	packet.EchoToken = binary.BigEndian.Uint64(fields[4:])
}

func appendPathFields(buffer []byte, packet *Packet) []byte {
	origin := uint32(packet.Ingress)
	if packet.Sender == 0 {
		origin = packet.LastSeen.Epoch
	}
	buffer = appendUint32(appendUint32(appendUint32(buffer, packet.Sender), packet.Rack), origin)
	buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, uint64(packet.RequestedAt)), uint64(packet.RelayedAt))
	if packet.Kind == KindPathReply {
		buffer = appendUint32(buffer, uint32(packet.Quality))
	}
	return buffer
}

func decodePathFields(fields []byte, packet *Packet) (isValid bool) {
	packet.Sender, packet.Ingress = fabric.RouterID(binary.BigEndian.Uint32(fields)), fabric.RouterID(binary.BigEndian.Uint32(fields[8:]))
	if packet.Sender == 0 {
		packet.LastSeen.Epoch, packet.Ingress = uint32(packet.Ingress), 0
	}
	packet.RequestedAt, packet.RelayedAt = fabric.Instant(binary.BigEndian.Uint64(fields[12:])), fabric.Instant(binary.BigEndian.Uint64(fields[20:]))
	if packet.Kind == KindPathReply {
		quality := binary.BigEndian.Uint32(fields[28:])
		if quality > uint32(LinkGood) {
			return false
		}
		packet.Quality = LinkQuality(quality)
	}
	return decodeRack(fields[4:], &packet.Rack)
}
