package api

import (
	"fmt"
	"strconv"
	"strings"

	"bilvane.example/evpn/api/fabric"
)

// ReasonKind is the stable name of a condition that keeps a node from being settled.
type ReasonKind string

// The kinds of Reason. Each needs an entry in reasonTemplates, and a row in docs/operations.md.
const (
	ReasonNoReflector          ReasonKind = "no_reflector"
	ReasonCatchingUp           ReasonKind = "catching_up"
	ReasonSourceAwaited        ReasonKind = "source_awaited"
	ReasonSourceSkipped        ReasonKind = "source_skipped"
	ReasonRackAwaited          ReasonKind = "rack_awaited"
	ReasonRackUnattached       ReasonKind = "rack_unattached"
	ReasonDrained              ReasonKind = "drained"
	ReasonIsolated             ReasonKind = "isolated"
	ReasonSessionDown          ReasonKind = "session_down"
	ReasonSessionSuspended     ReasonKind = "session_suspended"
	ReasonPeerCatchingUp       ReasonKind = "peer_catching_up"
	ReasonSessionSyncing       ReasonKind = "session_syncing"
	ReasonLinkDown             ReasonKind = "link_down"
	ReasonLinkDrained          ReasonKind = "link_drained"
	ReasonLinkSlow             ReasonKind = "link_slow"
	ReasonLinkStandby          ReasonKind = "link_standby"
	ReasonLinkDamped           ReasonKind = "link_damped"
	ReasonSwitchReturning      ReasonKind = "switch_returning"
	ReasonRoutesUnacknowledged ReasonKind = "routes_unacknowledged"
	ReasonAnnouncementsPending ReasonKind = "announcements_pending"
	ReasonVMsRefused           ReasonKind = "vms_refused"
	ReasonVMsDuplicate         ReasonKind = "vms_duplicate"
	ReasonDevicesFailed        ReasonKind = "devices_failed"
	ReasonDiskFailing          ReasonKind = "disk_failing"
	ReasonDiskBacklog          ReasonKind = "disk_backlog"
	ReasonSegmentQuarantined   ReasonKind = "segment_quarantined"
	ReasonMeshUnconfirmed      ReasonKind = "mesh_unconfirmed"
	ReasonSubnetLost           ReasonKind = "subnet_lost"
)

var reasonTemplates = map[ReasonKind]string{
	ReasonNoReflector:          "no reflector is synchronized",
	ReasonCatchingUp:           "catching up",
	ReasonSourceAwaited:        "waiting for the records of {peer}",
	ReasonSourceSkipped:        "may lack records of {peer}",
	ReasonRackAwaited:          "waiting for the VMs of {rack}",
	ReasonRackUnattached:       "{rack} has no usable link",
	ReasonDrained:              "drained",
	ReasonIsolated:             "most other switches do not answer",
	ReasonSessionDown:          "no session with {peer}",
	ReasonSessionSuspended:     "BFD with {peer} is down",
	ReasonPeerCatchingUp:       "{peer} is catching up",
	ReasonSessionSyncing:       "synchronizing with {peer}",
	ReasonLinkDown:             "{link} is down",
	ReasonLinkDrained:          "{link} is drained",
	ReasonLinkSlow:             "{link} is standby because of its delay",
	ReasonLinkStandby:          "{link} is standby",
	ReasonLinkDamped:           "{link} is damped after flapping",
	ReasonSwitchReturning:      "the return of {peer} is not yet verified",
	ReasonRoutesUnacknowledged: "unacknowledged routes: {count}",
	ReasonAnnouncementsPending: "pending announcements in {rack}: {count}",
	ReasonDiskFailing:          "commits to the data directory fail",
	ReasonVMsRefused:           "VMs in {rack} that a switch refuses: {count}",
	ReasonVMsDuplicate:         "VMs in {rack} whose address another rack has too: {count}",
	ReasonDevicesFailed:        "VMs in {rack} whose device has failed: {count}",
	ReasonDiskBacklog:          "records not yet on disk: {count}",
	ReasonSegmentQuarantined:   "VNI {vni} of {peer} is quarantined after repeated crashes",
	ReasonMeshUnconfirmed:      "no vote on network calls until {peer} has stored the same mesh",
	ReasonSubnetLost:           "{rack} has the subnet {vni}, which the fabric has lost",
}

// IsRoutine reports whether kind is work in progress, which a healthy node has briefly whenever VMs move.
func (kind ReasonKind) IsRoutine() bool {
	return kind == ReasonSessionSyncing || kind == ReasonRoutesUnacknowledged || kind == ReasonAnnouncementsPending
}

// Reason is one condition that keeps a node from being settled. The fields that Kind does not use are zero.
type Reason struct {
	Kind ReasonKind `json:"kind"`
	// Peer is the other end of a session, or the switch of a rack process's link.
	Peer  fabric.RouterID `json:"peer,omitzero"`
	Rack  fabric.RackID   `json:"rack,omitzero"`
	VNI   fabric.VNI      `json:"vni,omitzero"`
	Count int             `json:"count,omitzero"`
}

// Reasons lists why a node is not settled, causes before their effects. It is empty for a settled node.
type Reasons []Reason

// AddIf appends reason if isPresent.
func (reasons *Reasons) AddIf(isPresent bool, reason Reason) {
	if isPresent {
		*reasons = append(*reasons, reason)
	}
}

// AddSession appends the reason, if any, for a session with peer whose PeerInfo.State is state.
func (reasons *Reasons) AddSession(peer fabric.RouterID, state string) {
	kind := ReasonSessionSyncing
	switch state {
	case "synchronized":
		return
	case "connecting":
		kind = ReasonSessionDown
	case "suspended":
		kind = ReasonSessionSuspended
	case "catching-up":
		kind = ReasonPeerCatchingUp
	}
	*reasons = append(*reasons, Reason{Kind: kind, Peer: peer})
}

// Describe returns reason as a phrase, in which getName names the peer.
func (reason Reason) Describe(getName func(fabric.RouterID) string) string {
	template, isKnown := reasonTemplates[reason.Kind]
	if !isKnown {
		// The node runs a later release.
		return string(reason.Kind)
	}
	peer, rack := getName(reason.Peer), fmt.Sprint("rack ", reason.Rack)
	link := "the link to " + rack
	if reason.Peer != 0 {
		link = fmt.Sprintf("the link of %s to %s", rack, peer)
	}
	return strings.NewReplacer("{peer}", peer, "{rack}", rack, "{link}", link, "{vni}", fmt.Sprint(reason.VNI), "{count}", strconv.Itoa(reason.Count)).Replace(template)
}

// maxSummarizedReasons keeps a summary to one line. A reflector can have a reason per switch.
const maxSummarizedReasons = 3

// Summarize describes the first reasons, and counts the rest.
func (reasons Reasons) Summarize(getName func(fabric.RouterID) string) string {
	var phrases []string
	for _, reason := range reasons[:min(len(reasons), maxSummarizedReasons)] {
		phrases = append(phrases, reason.Describe(getName))
	}
	if omittedCount := len(reasons) - len(phrases); omittedCount > 0 {
		phrases = append(phrases, fmt.Sprintf("and %d more", omittedCount))
	}
	return strings.Join(phrases, "; ")
}

// String summarizes reasons with router IDs as names.
func (reasons Reasons) String() string { return reasons.Summarize(fabric.RouterID.String) }
