package device

// Counters counts events since the start of the process.
type Counters struct {
	// Delivered counts frames sent into a rack, and Tunneled those sent to a switch, of which
	// Redirected had come from one.
	Delivered  uint64 `json:"delivered"`
	Tunneled   uint64 `json:"tunneled"`
	Redirected uint64 `json:"redirected"`
	// CopiesReleased counts the retained frames that were sent to the next rack of a migrating VM.
	CopiesReleased uint64 `json:"copies_released"`
	// Routed counts the packets that this switch has routed, and HostSearches its probes for their unknown destinations.
	Routed       uint64 `json:"routed"`
	HostSearches uint64 `json:"host_searches"`
	// Steered counts the frames that avoided a silent or lossy link or tunnel.
	Steered uint64 `json:"steered"`
	// Detours counts the frames sent through a relay, and PathRequests the requests of path searches.
	Detours      uint64 `json:"detours"`
	PathRequests uint64 `json:"path_requests"`
	Flooded      uint64 `json:"flooded"`
	// BroadcastsLost counts the destination racks of broadcasts that had no forwarder.
	BroadcastsLost    uint64 `json:"broadcasts_lost"`
	VXLANSent         uint64 `json:"vxlan_sent"`
	VXLANReceived     uint64 `json:"vxlan_received"`
	ARPAnswered       uint64 `json:"arp_answered"`
	NDAnswered        uint64 `json:"nd_answered"`
	RequestsDirected  uint64 `json:"requests_directed"`
	ClaimsWithheld    uint64 `json:"claims_withheld"`
	Probes            uint64 `json:"probes"`
	Advertised        uint64 `json:"advertised"`
	Expired           uint64 `json:"expired"`
	LearningRefused   uint64 `json:"learning_refused"`
	TunnelFailures    uint64 `json:"tunnel_failures"`
	Suspensions       uint64 `json:"suspensions"`
	Resyncs           uint64 `json:"resyncs"`
	MalformedMessages uint64 `json:"malformed_messages"`
}
