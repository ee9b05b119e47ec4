package api

import "bilvane.example/evpn/api/fabric"

// PeerInfo describes one configured or connected BGP peer.
type PeerInfo struct {
	RouterID fabric.RouterID `json:"router_id"`
	Address  fabric.Endpoint `json:"address"`
	// Role is switch, reflector or standard.
	Role string `json:"role"`
	// State is connecting, catching-up (the peer is), syncing or synchronized.
	State string `json:"state"`
	BFD   string `json:"bfd"`
	// IsActive marks a feed that sends changes at once.
	IsActive bool `json:"active"`
	// IsLagging marks a peer whose messages arrive late although BFD is up.
	IsLagging bool `json:"lagging"`
	// IsReceiving marks a standard speaker whose table has not arrived in full.
	IsReceiving      bool    `json:"receiving,omitempty"`
	UptimeSeconds    float64 `json:"uptime_s"`
	MessagesReceived uint64  `json:"messages_received"`
	Malformed        uint64  `json:"malformed"`
	// LastMalformed is why the last malformed message was dropped.
	LastMalformed string `json:"last_malformed,omitempty"`
	BacklogBytes  int    `json:"backlog_bytes"`
}

// StandardRole is the PeerInfo.Role of a standard speaker.
const StandardRole = "standard"

// IsConnected reports whether there is a session whose BFD has not failed.
func (info *PeerInfo) IsConnected() bool {
	return info.State != "connecting" && info.State != "suspended"
}

// EthernetSegmentInfo describes one rack as a node knows it.
type EthernetSegmentInfo struct {
	Rack fabric.RackID `json:"rack"`
	ESI  string        `json:"esi"`
	// IsLocal marks a rack that the switch has a link to.
	IsLocal bool         `json:"local"`
	Members []MemberInfo `json:"members"`
	// Settings describes, for a local rack, the configuration that its switches must agree on.
	Settings string `json:"settings,omitempty"`
}

// MemberInfo describes one attachment.
type MemberInfo struct {
	Switch   fabric.RouterID `json:"switch"`
	State    string          `json:"state"`
	Sequence fabric.Sequence `json:"sequence"`
	// IsReachable means that a reflector hears the switch.
	IsReachable bool `json:"reachable"`
	// IsNextHop means that the switch that answers uses the attachment for unicast.
	IsNextHop bool `json:"next_hop"`
	// IsThirdParty marks a switch that is reached by VXLAN.
	IsThirdParty bool `json:"third_party,omitempty"`
}

// AddressInfo describes one address as a node knows it.
type AddressInfo struct {
	fabric.Address
	// ESI is empty for a third-party rack, unless the node is a gateway. So is that of EthernetSegmentInfo.
	ESI     string       `json:"esi"`
	Members []MemberInfo `json:"members"`
	// DesignatedForwarder is the switch that delivers the tenant segment's broadcasts into the rack.
	// A reflector leaves it zero.
	DesignatedForwarder fabric.RouterID `json:"designated_forwarder,omitempty"`
}
