package portpolicy

// Reason is why a port drops a frame of its guest. Its value is the key in the admin API.
type Reason string

const (
	// Permitted is no drop.
	Permitted Reason = ""
	// SourceMAC is a source that the port may not use.
	SourceMAC Reason = "source_mac"
	// SourceIP is an IP packet from an address that the policy does not permit.
	SourceIP Reason = "source_ip"
	// NeighborClaim is ARP or neighbor discovery that names such an IP, or another MAC, as its sender's.
	NeighborClaim Reason = "neighbor_claim"
	// DHCPServer is packet.MessageDHCPServer without Policy.AllowsDHCPServer.
	DHCPServer Reason = "dhcp_server"
	// RouterAdvertisement is packet.MessageRouterAdvertisement without Policy.AllowsRouterAdvertisements.
	RouterAdvertisement Reason = "router_advertisement"
	// Malformed is a frame that packet.DecodeSender refuses.
	Malformed Reason = "malformed"
	// LinkConstrained is a destination for which packet.IsLinkConstrained holds. It applies to every port.
	LinkConstrained Reason = "link_constrained"
	// FrameSize is a frame without an Ethernet header, or one that does not fit the underlay. It applies to every port.
	FrameSize Reason = "frame_size"
)

// Drops counts the dropped frames of one port. It has no entry for a reason that has not occurred.
type Drops map[Reason]uint64

// Add counts one frame.
func (drops *Drops) Add(reason Reason) {
	if *drops == nil {
		*drops = Drops{}
	}
	(*drops)[reason]++
}
