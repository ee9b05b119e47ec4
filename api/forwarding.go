package api

import "bilvane.example/evpn/api/fabric"

// AddressChange is one entry of a reflector's change log.
type AddressChange struct {
	fabric.Address
	AppliedAt fabric.Timestamp `json:"applied_at"`
}

// Election explains a switch's choice of the designated forwarder of one tenant segment on one rack.
type Election struct {
	VNI fabric.VNI `json:"vni"`
	// Forwarder is zero if no attachment is usable.
	Forwarder  fabric.RouterID `json:"designated_forwarder"`
	Reason     string          `json:"reason"`
	Candidates []Candidate     `json:"candidates"`
}

// Candidate is one attachment in an Election.
type Candidate struct {
	Switch fabric.RouterID `json:"switch"`
	// Rank is up, standby, unreachable or down. It takes precedence over Weight.
	Rank   string `json:"rank"`
	Weight uint32 `json:"weight"`
}

// BFDSessionInfo describes one BFD session of a switch or reflector.
type BFDSessionInfo struct {
	// Peer is a router ID, or "rack N".
	Peer    string          `json:"peer"`
	Address fabric.Endpoint `json:"address"`
	State   string          `json:"state"`
	// Attachment is the advertised state of a rack link, and IsDrained whether it is under maintenance.
	Attachment string `json:"attachment,omitempty"`
	IsDrained  bool   `json:"drained,omitempty"`
}

// Departure is a prepared migration that Rack has announced to a switch.
type Departure struct {
	fabric.Key
	Rack       fabric.RackID `json:"rack"`
	TargetRack fabric.RackID `json:"to_rack"`
	// AgeSeconds is the time since the last announcement.
	AgeSeconds float64 `json:"age_seconds"`
}

// Duplicate is an address whose VM answers in Rack although OtherRack has claimed it.
type Duplicate struct {
	fabric.Key
	Rack         fabric.RackID `json:"rack"`
	OtherRack    fabric.RackID `json:"other_rack"`
	ReclaimCount int           `json:"reclaims"`
	// IsFrozen means that the switch does not advertise the address for Rack.
	IsFrozen bool `json:"frozen"`
}

// TraceStep is what one switch would do with one packet.
type TraceStep struct {
	// Delivered lists the racks that get the frame.
	Delivered []fabric.RackID `json:"delivered,omitempty"`
	// Receiver is the destination of the delivered frame, which routing has selected.
	Receiver fabric.Key   `json:"receiver,omitzero"`
	Tunneled []TracedCopy `json:"tunneled,omitempty"`
	// Drops holds the name of each DropReason, or no_forwarder for a rack that misses a broadcast.
	Drops []string `json:"drops,omitempty"`
	// IsHeld means that the packet has no path, and would wait while the switch searches for one.
	IsHeld bool `json:"held,omitempty"`
}

// TracedCopy is a tunnel packet of a TraceStep.
type TracedCopy struct {
	To       fabric.RouterID `json:"to"`
	Racks    []fabric.RackID `json:"racks"`
	Datagram []byte          `json:"datagram"`
	// IsVXLAN means that To is a third-party switch, where the trace ends.
	IsVXLAN bool `json:"vxlan,omitempty"`
}

// Capture holds the frames that crossed a link since the previous read.
type Capture struct {
	Frames []CapturedFrame `json:"frames"`
	// DropCount counts the frames that did not fit the capture buffer. They were still forwarded.
	DropCount int `json:"dropped"`
	// IsFirstRead means that this read has started the capture, so earlier frames are neither listed nor counted.
	IsFirstRead bool `json:"first_read,omitempty"`
}

// CapturedFrame is one Ethernet frame.
type CapturedFrame struct {
	At   fabric.Timestamp `json:"at"`
	VNI  fabric.VNI       `json:"vni"`
	Data []byte           `json:"data"`
}
