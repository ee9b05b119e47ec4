package packet

// IsAutoconfiguration reports whether frame is of a kind that an idle interface sends by itself when it gets carrier:
// a group membership report, or multicast ICMPv6 other than address resolution.
func IsAutoconfiguration(frame []byte) bool {
	if !GetDestination(frame).IsMulticast() {
		return false
	}
	if header := getIPv4Packet(frame); header != nil {
		return header[9] == protocolIGMP
	}
	if nd, isND := DecodeND(frame); isND {
		return nd.IsAdvertisement || !nd.SourceIP.IsUnicast()
	}
	// MLD has a hop-by-hop header.
	header := getIPv6Packet(frame)
	return header != nil && (header[6] == protocolHopByHop || header[6] == protocolICMPv6)
}
