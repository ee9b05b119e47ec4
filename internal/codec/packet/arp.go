package packet

import (
	"cmp"
	"encoding/binary"
	"iter"

	"bilvane.example/evpn/api/fabric"
)

// ARPOperation is the opcode of an ARP (RFC 826) or RARP (RFC 903) packet.
type ARPOperation uint16

// The opcodes in use.
const (
	ARPRequest  ARPOperation = 1
	ARPReply    ARPOperation = 2
	RARPRequest ARPOperation = 3
)

const (
	// arpFormat is hardware type Ethernet, protocol IPv4 and their address lengths, 6 bytes in all.
	arpFormat = "\x00\x01\x08\x00\x06\x04"
	// arpFormatIEEE802 has the other hardware type that Linux accepts on Ethernet.
	arpFormatIEEE802 = "\x00\x06\x08\x00\x06\x04"
	arpSize          = 28
	minFrameSize     = 60
)

// ARP is an ARP or RARP packet for IPv4 over Ethernet.
type ARP struct {
	Operation ARPOperation
	SenderMAC fabric.MAC
	TargetMAC fabric.MAC
	SenderIP  fabric.IPv4
	TargetIP  fabric.IPv4
}

// IsGratuitous reports whether arp only announces its sender: a gratuitous ARP, or QEMU's RARP.
func (arp *ARP) IsGratuitous() bool {
	return arp.Operation == RARPRequest || arp.SenderIP != 0 && arp.SenderIP == arp.TargetIP
}

// HasARPType reports whether a frame that has at least EthernetHeaderSize bytes has the EtherType of ARP or RARP.
func HasARPType(frame []byte) bool {
	etherType := GetEtherType(frame)
	return etherType == EtherTypeARP || etherType == EtherTypeRARP
}

// DecodeARP parses an ARP or RARP frame.
func DecodeARP(frame []byte) (arp ARP, isARP bool) {
	if len(frame) < EthernetHeaderSize+arpSize {
		return ARP{}, false
	}
	body := frame[EthernetHeaderSize:]
	if format := string(body[:len(arpFormat)]); !HasARPType(frame) || format != arpFormat && format != arpFormatIEEE802 {
		return ARP{}, false
	}
	return ARP{
		Operation: ARPOperation(binary.BigEndian.Uint16(body[6:])),
		SenderMAC: fabric.DecodeMAC(body[8:]),
		SenderIP:  fabric.IPv4(binary.BigEndian.Uint32(body[14:])),
		TargetMAC: fabric.DecodeMAC(body[18:]),
		TargetIP:  fabric.IPv4(binary.BigEndian.Uint32(body[24:])),
	}, true
}

// appendARP appends a frame from arp.SenderMAC, padded to the Ethernet minimum.
func appendARP(buffer []byte, destination fabric.MAC, etherType EtherType, arp ARP) []byte {
	buffer = append(appendEthernetHeader(buffer, destination, arp.SenderMAC, etherType), arpFormat...)
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(arp.Operation))
	buffer = appendUint32(arp.SenderMAC.AppendTo(buffer), arp.SenderIP)
	buffer = appendUint32(arp.TargetMAC.AppendTo(buffer), arp.TargetIP)
	var padding [minFrameSize - EthernetHeaderSize - arpSize]byte
	return append(buffer, padding[:]...)
}

// AppendARPRequest appends a broadcast request for the owner of targetIP.
func AppendARPRequest(buffer []byte, sender fabric.MAC, senderIP, targetIP fabric.IPv4) []byte {
	return appendARP(buffer, fabric.BroadcastMAC, EtherTypeARP,
		ARP{Operation: ARPRequest, SenderMAC: sender, SenderIP: senderIP, TargetIP: targetIP})
}

// AppendARPReply appends the frame with which owner, the holder of request.TargetIP, answers request.
func AppendARPReply(buffer []byte, request *ARP, owner fabric.MAC) []byte {
	return appendARP(buffer, request.SenderMAC, EtherTypeARP, ARP{
		Operation: ARPReply,
		SenderMAC: owner, SenderIP: request.TargetIP,
		TargetMAC: request.SenderMAC, TargetIP: request.SenderIP,
	})
}

// AppendGratuitousARP appends the request for its own address with which a host announces itself.
func AppendGratuitousARP(buffer []byte, mac fabric.MAC, ip fabric.IPv4) []byte {
	return AppendARPRequest(buffer, mac, ip, ip)
}

// AppendRARP appends the frame that QEMU sends after a live migration. It carries no IP address.
func AppendRARP(buffer []byte, mac fabric.MAC) []byte {
	return AppendRARPWithIP(buffer, mac, 0)
}

// AppendRARPWithIP is AppendRARP with ip as the sender's. A switch reads it like a gratuitous ARP, but it changes no host's cache.
func AppendRARPWithIP(buffer []byte, mac fabric.MAC, ip fabric.IPv4) []byte {
	return appendARP(buffer, fabric.BroadcastMAC, EtherTypeRARP, ARP{Operation: RARPRequest, SenderMAC: mac, SenderIP: ip, TargetMAC: mac})
}

const (
	// probeMACPrefix is the first octet of a probe's source: unicast and locally administered.
	// A VM's address may start with it too, so see IsProbe.
	probeMACPrefix = 0xbe
	// probeSenderIP is 169.254.255.1, which no host may configure (RFC 3927 section 2.1). With 0.0.0.0, a probe would
	// make a host that is detecting conflicts give up its address (RFC 5227 section 2.1.1).
	probeSenderIP fabric.IPv4 = 0xa9feff01
	// MaxProbeNonce is the largest value of Probe.Nonce.
	MaxProbeNonce = 1<<24 - 1
)

// Probe identifies one liveness probe of a VM. It is encoded in the probe's source MAC address,
// which a stock host returns as the destination of its reply.
type Probe struct {
	// Tag identifies the probing switch among the switches of the rack.
	Tag uint16
	// Nonce is truncated to MaxProbeNonce.
	Nonce uint32
}

func (probe Probe) getMAC() fabric.MAC {
	return probeMACPrefix<<40 | fabric.MAC(probe.Tag)<<24 | fabric.MAC(probe.Nonce&MaxProbeNonce)
}

// GetRackMAC returns the reserved MAC of the address that stands for rack itself in a tenant segment.
func GetRackMAC(rack fabric.RackID) fabric.MAC {
	return probeMACPrefix<<40 | 0xffff<<24 | fabric.MAC(rack)
}

// GetSearchProbe returns the probe whose answer any switch takes as a claim of the IP.
func GetSearchProbe() Probe {
	probe, _ := DecodeProbeMAC(GetRackMAC(fabric.NoRack))
	return probe
}

// GetGatewayProbe returns the search probe whose answer also returns to the switch id. Its nonce is the low bits of id, or all ones for zero.
func GetGatewayProbe(id fabric.RouterID) Probe {
	return Probe{Tag: GetSearchProbe().Tag, Nonce: cmp.Or(uint32(id)&MaxProbeNonce, MaxProbeNonce)}
}

// IsSearchMAC reports whether mac is the source of GetSearchProbe or of GetGatewayProbe.
func IsSearchMAC(mac fabric.MAC) bool { return mac&^MaxProbeNonce == GetRackMAC(fabric.NoRack) }

// ListSearchers yields each ID for which mac is the source of GetGatewayProbe.
func ListSearchers(mac fabric.MAC) iter.Seq[fabric.RouterID] {
	return func(yield func(fabric.RouterID) bool) {
		for high := range fabric.RouterID(256) {
			for _, id := range [...]fabric.RouterID{high << 24, high<<24 | fabric.RouterID(mac&MaxProbeNonce)} {
				if GetGatewayProbe(id).getMAC() == mac && !yield(id) {
					return
				}
			}
		}
	}
}

// DecodeProbeMAC decodes the source of a probe or the destination of its reply. isProbe means only that mac can be one.
func DecodeProbeMAC(mac fabric.MAC) (probe Probe, isProbe bool) {
	return Probe{Tag: uint16(mac >> 24), Nonce: uint32(mac) & MaxProbeNonce}, mac>>40 == probeMACPrefix
}

// AppendProbe appends a unicast ARP request to the VM at target. An unmanaged VM answers it if targetIP is its address.
func AppendProbe(buffer []byte, probe Probe, target fabric.MAC, targetIP fabric.IPv4) []byte {
	return AppendUnicastARP(buffer, &ARP{Operation: ARPRequest, SenderMAC: probe.getMAC(), SenderIP: probeSenderIP, TargetIP: targetIP}, target)
}

// AppendUnicastARP appends request in a frame to target.
func AppendUnicastARP(buffer []byte, request *ARP, target fabric.MAC) []byte {
	return appendARP(buffer, target, EtherTypeARP, *request)
}

// AppendSelfProbe appends the probe request in the form that leaves no trace in the host at target. Its sender IP
// is zero, so it changes no ARP cache. Its sender MAC is the host's own, so it is no conflict (RFC 5227 section 2.1.1).
// The host addresses its answer to itself.
func AppendSelfProbe(buffer []byte, request *ARP, target fabric.MAC) []byte {
	start := len(buffer)
	buffer = appendARP(buffer, target, EtherTypeARP, ARP{Operation: ARPRequest, SenderMAC: target, TargetIP: request.TargetIP})
	// A bridge in the host must not see its own MAC as the frame's source.
	request.SenderMAC.AppendTo(buffer[start+6 : start+6])
	return buffer
}

// AppendAddressProbe appends the probe request in the form that Linux answers whatever its reverse-path filter is, and also
// on a macvlan. Its sender IP is zero, so it changes no ARP cache. Its hardware type is IEEE 802, which the conflict
// detection of systemd and dhcpcd ignores. Its sender MAC is reserved, because no IP identifies its answer.
func AppendAddressProbe(buffer []byte, request *ARP, target fabric.MAC) []byte {
	start := len(buffer)
	buffer = appendARP(buffer, target, EtherTypeARP, ARP{Operation: ARPRequest, SenderMAC: Probe{}.getMAC(), TargetIP: request.TargetIP})
	copy(buffer[start+EthernetHeaderSize:], arpFormatIEEE802)
	return buffer
}
