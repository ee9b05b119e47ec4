package main

import (
	"bytes"
	"encoding/binary"
	"math/rand"
	"slices"
	"time"
)

const (
	// frameMarker is in every test frame and packet, so that the underlay can find a payload in the clear.
	frameMarker = "blackbox-payload"
	// packetMarker precedes the ID of a Packet.
	packetMarker              = frameMarker + "-packet"
	ipv4EtherType, gatewayMAC = "\x08\x00", "\xbe\x00\x00\x00\x00\x01"
	broadcastMAC, initialTTL  = "\xff\xff\xff\xff\xff\xff", 64
	testUDPPort               = 4000
)

// PacketKind says how a guest builds a Packet. The kinds from forgedSourceIP on violate its port's policy.
type PacketKind int

const (
	packetBridged PacketKind = iota
	packetRouted
	packetARPRequest
	forgedSourceIP
	forgedRoutedSourceIP
	forgedTaggedSourceIP
	forgedSourceMAC
	forgedARPClaim
	forgedGatewayClaim
	forgedDHCPReply
	forgedRouterAdvertisement
	packetKindCount
)

// PacketFlow is a stream of IPv4 packets from the guest Source to the address Number.
type PacketFlow struct {
	Source, Number int
	Kind           PacketKind
}

// Packet is one packet of a guest. Flow indexes Record.PacketFlows, or is negative.
type Packet struct {
	PacketFlow
	At   time.Duration
	Flow int
}

// PacketReceipt is a Packet on a guest's TAP device, with the headers that routing rewrites.
// IsICMPError means that the guest got the packet as the quotation in an error.
type PacketReceipt struct {
	At                        time.Duration
	Packet, VM, Device, TTL   int
	SourceMAC, DestinationMAC string
	IsICMPError               bool
}

// ARPReceipt is an ARP frame that told the guest VM that the IP of Number has the address MAC.
type ARPReceipt struct {
	At         time.Duration
	VM, Number int
	MAC        string
}

func encodeIPv4(source, destination []byte, sourcePort, destinationPort int, payload []byte) []byte {
	header := slices.Concat([]byte{0x45, 0, 0, byte(28 + len(payload)), 0, 0, 0x40, 0, initialTTL, 17, 0, 0}, source, destination)
	binary.BigEndian.PutUint16(header[10:], computeChecksum(header))
	for _, field := range []int{sourcePort, destinationPort, 8 + len(payload), 0} {
		header = binary.BigEndian.AppendUint16(header, uint16(field))
	}
	return slices.Concat([]byte(ipv4EtherType), header, payload)
}

// computeChecksum returns the Internet checksum (RFC 1071) of data.
func computeChecksum(data []byte) uint16 {
	sum := 0
	for index, value := range data {
		sum += int(value) << (8 - index%2*8)
	}
	for sum > 0xffff {
		sum = sum&0xffff + sum>>16
	}
	return ^uint16(sum)
}

func encodeARP(operation byte, senderMAC, senderIP, targetIP []byte) []byte {
	return slices.Concat([]byte(arpEtherType+"\x00\x01\x08\x00\x06\x04\x00"), []byte{operation}, senderMAC, senderIP, make([]byte, 6), targetIP)
}

// encodeRouterAdvertisement returns a valid advertisement from the link-local address of mac, with payload in an experimental option.
func encodeRouterAdvertisement(mac, payload []byte) []byte {
	addresses := slices.Concat([]byte("\xfe\x80\x00\x00\x00\x00\x00\x00"), []byte{mac[0] ^ 2, mac[1], mac[2], 0xff, 0xfe}, mac[3:], []byte{0xff, 2}, make([]byte, 13), []byte{1})
	message := slices.Concat([]byte{134, 0, 0, 0, 64, 0, 7, 8}, make([]byte, 8), []byte{253, 4}, payload, make([]byte, 30-len(payload)))
	binary.BigEndian.PutUint16(message[2:], computeChecksum(slices.Concat(addresses, []byte{0, byte(len(message)), 0, 58}, message)))
	return slices.Concat([]byte{0x86, 0xdd, 0x60, 0, 0, 0, 0, byte(len(message)), 58, 255}, addresses, message)
}

// encodePacket returns the Ethernet frame of packet, as the guest with sourceNumber sends it.
func encodePacket(packet Packet, sourceNumber, id int) []byte {
	payload := binary.BigEndian.AppendUint32([]byte(packetMarker), uint32(id))
	sourceMAC, sourceIP, targetMAC, targetIP := makeMAC(sourceNumber), makeIP(sourceNumber), []byte(makeMAC(packet.Number)), makeIP(packet.Number)
	// The forged address is that of another guest of the sender's subnet.
	victim := getSubnetNumber(sourceNumber) + sourceNumber%subnetSize%routedGuestCount + 1
	if victim == sourceNumber {
		victim++
	}
	body, forgedBody := encodeIPv4(sourceIP, targetIP, testUDPPort, testUDPPort, payload), encodeIPv4(makeIP(victim), targetIP, testUDPPort, testUDPPort, payload)
	switch packet.Kind {
	case packetRouted:
		targetMAC = []byte(gatewayMAC)
	case packetARPRequest:
		targetMAC, body = []byte(broadcastMAC), encodeARP(1, sourceMAC, sourceIP, targetIP)
	case forgedSourceIP:
		body = forgedBody
	case forgedRoutedSourceIP:
		targetMAC, body = []byte(gatewayMAC), forgedBody
	case forgedTaggedSourceIP:
		body = append([]byte{0x81, 0, 0, 7}, forgedBody...)
	case forgedSourceMAC:
		sourceMAC = makeMAC(victim)
	case forgedARPClaim:
		targetMAC, body = []byte(broadcastMAC), append(encodeARP(2, sourceMAC, makeIP(victim), makeIP(victim)), payload...)
	case forgedGatewayClaim:
		body = append(encodeARP(2, sourceMAC, makeIP(getSubnetNumber(sourceNumber)+gatewayOffset), targetIP), payload...)
	case forgedDHCPReply:
		body = encodeIPv4(sourceIP, targetIP, 67, 68, payload)
	case forgedRouterAdvertisement:
		targetMAC, body = []byte{0x33, 0x33, 0, 0, 0, 1}, encodeRouterAdvertisement(sourceMAC, payload)
	}
	return slices.Concat(targetMAC, sourceMAC, body)
}

// sendPackets sends record.PacketFlows. Each tick it also sends one forged packet and one ARP request, if the run has guests for them.
func (run *harness) sendPackets(random *rand.Rand) {
	record := run.record
	sendPacket := func(flow PacketFlow, flowIndex int) {
		if device := int(run.guests.runningDevices[flow.Source].Load()); device >= 0 {
			packet := Packet{flow, getElapsed(), flowIndex}
			record.Packets = append(record.Packets, packet)
			run.guests.writeFrame(guestDevice{flow.Source, device}, encodePacket(packet, record.VMs[flow.Source].Number, len(record.Packets)-1))
		}
	}
	for tick, ticker := 0, time.NewTicker(tickInterval); len(record.PacketFlows) > 0 && getElapsed() < record.End; tick++ {
		for index, flow := range record.PacketFlows {
			if (tick+index)%unicastTickCount == 0 {
				sendPacket(flow, index)
			}
		}
		switch flow := drawValue(random, record.PacketFlows...); {
		case record.VMs[flow.Source].VNI == lookupVNI:
			sendPacket(PacketFlow{flow.Source, firstStaticNumber + random.Intn(record.Options.getLookupStaticCount()), packetARPRequest}, -1)
		case flow.Kind == packetRouted:
			sendPacket(PacketFlow{flow.Source, flow.Number, forgedRoutedSourceIP}, -1)
		default:
			sendPacket(PacketFlow{flow.Source, flow.Number, forgedSourceIP + PacketKind(random.Intn(int(packetKindCount-forgedSourceIP)))}, -1)
		}
		<-ticker.C
	}
}

// recordPacket records frame if it has a Packet, or an ARP sender with an IP of the tenants' range.
func (run *harness) recordPacket(device guestDevice, frame []byte) {
	if _, tail, isPacket := bytes.Cut(frame, []byte(packetMarker)); isPacket {
		id, isICMPError := int(binary.BigEndian.Uint32(tail)), string(frame[12:14]) == ipv4EtherType && frame[23] == 1
		appendLocked(run, &run.record.PacketReceipts, PacketReceipt{getElapsed(), id, device.vm, device.number, int(frame[22]), string(frame[6:12]), string(frame[:6]), isICMPError})
	} else if string(frame[12:14]) == arpEtherType && frame[28] == makeIP(0)[0] && run.record.VMs[device.vm].sendsPackets() {
		appendLocked(run, &run.record.ARPReceipts, ARPReceipt{getElapsed(), device.vm, decodeUint24(frame[29:]), string(frame[22:28])})
	}
}
