package packet

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// RoutedFlow identifies the flow of a routed packet equally at every switch, so it has no MAC.
type RoutedFlow struct {
	// Hash covers the IP addresses, and the ports if the packet has them. An ICMP error has that of the packets which answer the one that it quotes.
	Hash uint64
	// Datagram is zero unless the packet is a fragment. It is equal for the fragments of one datagram, of which only the first has ports.
	Datagram        uint64
	IsLaterFragment bool
}

// DecodeRoutedFlow takes a frame of at least EthernetHeaderSize bytes.
func DecodeRoutedFlow(frame []byte) (flow RoutedFlow) {
	var ip, quoted ipPacket
	if ip.parse(frame); ip.data == nil {
		return flow
	}
	source, destination := ip.hashAddresses()
	if ip.isFragment {
		flow.Datagram, flow.IsLaterFragment = Mix(source^Mix(destination^uint64(ip.fragmentID)))|1, ip.transport == nil
	}
	ports := ip.getPorts()
	if quoted.parseIP(GetEtherType(frame), ip.getQuote()); quoted.data != nil {
		destination, source = quoted.hashAddresses()
		ports = bits.RotateLeft32(quoted.getPorts(), 16)
	}
	flow.Hash = Mix(source ^ Mix(destination^uint64(ports)))
	return flow
}

func (ip *ipPacket) hashAddresses() (source, destination uint64) {
	hashAddress := func(address []byte) (hash uint64) {
		for word := range slices.Chunk(address, 4) {
			hash = Mix(hash ^ uint64(binary.BigEndian.Uint32(word)))
		}
		return hash
	}
	sourceIP, destinationIP := ip.getAddresses()
	return hashAddress(sourceIP), hashAddress(destinationIP)
}

// getPorts returns zero for ESP, whose SPI differs between the directions and changes with each key.
func (ip *ipPacket) getPorts() uint32 {
	switch ip.protocol {
	case protocolTCP, protocolUDP, protocolDCCP, protocolSCTP, protocolUDPLite:
		if len(ip.transport) >= 4 {
			return binary.BigEndian.Uint32(ip.transport)
		}
	}
	return 0
}

// getQuote returns the packet that an ICMP error quotes, or nil.
func (ip *ipPacket) getQuote() []byte {
	const firstInformationalType = 128
	switch {
	case len(ip.transport) < icmpHeaderSize:
	case ip.isIPv6 && ip.protocol == protocolICMPv6 && ip.transport[0] < firstInformationalType,
		!ip.isIPv6 && ip.protocol == protocolICMP && slices.Contains(icmpErrorTypes[:], ip.transport[0]):
		return ip.transport[icmpHeaderSize:]
	}
	return nil
}
