// Package gateway translates between the fabric's versioned records and the routes of standard BGP
// speakers. It is a state machine without I/O, embedded in a reflector that is configured with it.
//
// Both directions compare state instead of forwarding events: a change marks a key, and Advance
// makes the other side match. So several reflectors can translate the same routes, and a restart
// or a missed event leaves nothing behind.
package gateway

import (
	"log/slog"
	"maps"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/interop/rib"
	"bilvane.example/evpn/internal/replication/table"
)

const (
	// correctionDelay is how long a record may contradict this reflector's routes before it is
	// corrected. Another reflector may have had a speaker's UPDATE first.
	correctionDelay = time.Second
	// workBudget bounds the addresses and routes of one Advance, per direction.
	workBudget = 1024
)

// Table is the reflector's side. The gateway hears of its own writes like of any other change.
type Table interface {
	Networks
	// GetTable returns nil for an unknown tenant segment.
	GetTable(vni fabric.VNI) *table.Segment
	GetExpiredRacks() fabric.ExpiredRacks
	GetAttachments(rack fabric.RackID) []fabric.Attachment
	// IsReachable reports whether any reflector hears a switch or a VTEP.
	IsReachable(id fabric.RouterID) bool
	IsMeshComplete() bool
	GetFabricTime(now fabric.Instant) fabric.Timestamp
	WriteAddress(now fabric.Instant, record *fabric.Address) error
	WriteAttachment(record *fabric.Attachment)
	// SetHeardVTEPs replaces the third-party switches, and the results of fabric.GetSpeakerMarker, that this reflector reports as reachable.
	SetHeardVTEPs(addresses []fabric.RouterID)
	// ListRelays returns the switches that this reflector hears.
	ListRelays() []fabric.Endpoint
	// SendPathRequest asks the switches of rack, through relay, for the state of their links. Their replies go to Gateway.HandlePathReply.
	SendPathRequest(now fabric.Instant, relay fabric.Endpoint, rack fabric.RackID)
}

// Speakers is the side of the standard speakers, a *rib.RIB.
type Speakers interface {
	ApplyLocalUpdate(now fabric.Instant, body []byte) error
	GetSourceSession(now fabric.Instant, routerID fabric.RouterID) rib.SourceSession
	ProbeSource(now fabric.Instant, routerID fabric.RouterID, since fabric.Instant) rib.ProbeResult
}

// Status summarizes a gateway.
type Status struct {
	HeardVTEPCount int `json:"heard_vteps"`
	// ImportedCount counts the routes of types 2, 3 and 5 in use, and ExportedCount the addresses advertised.
	ImportedCount int `json:"imported_routes"`
	ExportedCount int `json:"exported_addresses"`
	PendingCount  int `json:"pending_addresses"`
	// RefusedRoutes counts the advertisements in a shared tenant segment that could not be imported.
	RefusedRoutes uint64 `json:"refused_routes"`
}

// Gateway holds what has been imported and exported.
type Gateway struct {
	segments config.VNIRanges
	asn      uint32
	routerID fabric.RouterID
	table    Table
	speakers Speakers
	logger   *slog.Logger
	now      fabric.Instant
	status   Status

	importer  importer
	exporter  exporter
	cutOff    cutOffState
	prefixes  prefixExporter
	externals prefixImporter
}

// New returns the gateway of settings, whose Gateway is not nil.
func New(settings *config.Reflector, fabricTable Table, speakers Speakers, logger *slog.Logger) *Gateway {
	g := &Gateway{
		segments: settings.Gateway.Segments, asn: settings.ASN, routerID: settings.RouterID, table: fabricTable, speakers: speakers, logger: logger,
		importer: newImporter(settings.Gateway), exporter: newExporter(), cutOff: cutOffState{racks: map[fabric.RackID]*cutOffRack{}},
		prefixes: prefixExporter{
			hosted: map[fabric.VNI]*hostedSegment{}, declarations: map[fabric.VNI]map[fabric.MAC][]*vrf.Record{},
			counts: map[prefixRoute]int{}, destinations: map[destinationKey]*destination{},
		},
		externals: prefixImporter{
			byPath: map[routeKey]*importedPrefix{}, byRoute: map[prefixKey]*importedPrefix{},
			copies: map[prefixKey][]*vrf.Record{}, inherited: map[int]bool{},
		},
	}
	g.cutOff.gateway, g.prefixes.gateway, g.externals.gateway = g, g, g
	return g
}

// NoteAddress reports that the record of key has changed or was deleted. previous is its old location, and location its new one.
func (g *Gateway) NoteAddress(now fabric.Instant, key fabric.Key, previous, location fabric.RackID) {
	if !g.segments.Contains(key.VNI) {
		g.noteUnsharedAddress(now, key, previous, location)
		return
	}
	g.exporter.addresses.add(key)
	im := &g.importer
	if im.racks[location] == nil && im.paths[key.VNI][key.MAC] == nil {
		if im.racks[previous] != nil {
			im.keys.remove(key)
		}
		return
	}
	im.keys.add(key)
	im.scheduleCorrection(now, key)
	// The records before the first Advance are from a disk or a copy.
	if g.now != 0 {
		g.noteEvidence(now, key, previous, location)
	}
}

// noteUnsharedAddress has a third party's record withdrawn if it precedes the first Advance, because this start may have removed its
// tenant segment. A later record is from a gateway that has that tenant segment, as during a rolling restart, and stays.
func (g *Gateway) noteUnsharedAddress(now fabric.Instant, key fabric.Key, previous, location fabric.RackID) {
	switch im := &g.importer; {
	case g.now == 0 && im.racks[location] != nil:
		im.keys.add(key)
		im.scheduleCorrection(now, key)
	case im.racks[previous] != nil:
		im.keys.remove(key)
	}
}

// NoteExpiry reports that the rack of the address key has expired or returned.
func (g *Gateway) NoteExpiry(key fabric.Key) { g.NoteAddress(g.now, key, fabric.NoRack, fabric.NoRack) }

// NoteBinding reports that binding is new, or has been replaced or deleted.
func (g *Gateway) NoteBinding(binding *fabric.Binding) {
	if !g.segments.Contains(binding.VNI) {
		return
	}
	if g.exporter.addresses.add(fabric.Key{VNI: binding.VNI, MAC: binding.MAC}); binding.IP.ToIPv4() != 0 {
		g.exporter.rescans.add(binding.VNI)
	}
}

// NoteAttachment reports a new attachment record of rack.
func (g *Gateway) NoteAttachment(rack fabric.RackID) {
	if g.importer.racks[rack] != nil {
		g.importer.isTopologyStale = true
	} else if g.exporter.racks[rack] != nil {
		g.exporter.staleRacks.add(rack)
	}
}

// NoteTopology reports a change of the reachable switches, or of the mesh.
func (g *Gateway) NoteTopology() {
	g.importer.isTopologyStale = true
	for _, rack := range slices.Sorted(maps.Keys(g.exporter.racks)) {
		g.exporter.staleRacks.add(rack)
	}
}

// Advance does a bounded amount of work and returns its next deadline. The caller's table must be
// complete, and it sends its changes to peers afterwards.
func (g *Gateway) Advance(now fabric.Instant) fabric.Instant {
	g.now = now
	deadline := g.importChanges()
	deadline = min(deadline, g.externals.importPrefixes())
	g.updateRaisedFrom()
	g.prefixes.exportSubnets()
	g.exportChanges()
	if deadline = min(deadline, g.cutOff.advanceCutOffRacks()); g.exporter.hasWork() {
		return now
	}
	return deadline
}

// HasWork reports whether a change has been noted since the last Advance.
func (g *Gateway) HasWork() bool {
	return g.importer.isTopologyStale || g.importer.changes.getLength() > 0 || g.exporter.hasWork() ||
		g.externals.hasWork() || g.prefixes.areSubnetsStale
}

// GetStatus returns the sizes and counters.
func (g *Gateway) GetStatus() Status {
	status := g.status
	status.ImportedCount, status.ExportedCount = len(g.importer.macRoutes)+len(g.externals.byPath), len(g.exporter.advertised)
	status.PendingCount = g.importer.changes.getLength() + g.exporter.addresses.getLength()
	return status
}

// GetESI returns the ESI of a third-party rack, which is zero for the rack of a VTEP.
func (g *Gateway) GetESI(rack fabric.RackID) (esi fabric.ESI, isThirdParty bool) {
	if found := g.importer.racks[rack]; found != nil {
		return found.esi, true
	}
	return esi, false
}

// IsConfigured reports whether the configuration has vtep, and whether it attaches that to rack.
func (g *Gateway) IsConfigured(rack fabric.RackID, vtep fabric.RouterID) (hasVTEP, hasAttachment bool) {
	member, found := g.importer.vteps[vtep], g.importer.racks[rack]
	return member != nil, found != nil && found.findAttachment(member) != nil
}

// getRecord returns a record with only the key if that is unknown.
func (g *Gateway) getRecord(key fabric.Key) (record fabric.Address) {
	if segment := g.table.GetTable(key.VNI); segment != nil {
		// A third party's claim must go above the record of an expired rack however old that is.
		record, _ = fabric.AddressView{Expired: g.table.GetExpiredRacks()}.Present(segment.Get(key.MAC))
	}
	record.Key = key
	return record
}

func getNextSequence(previous fabric.Sequence, at fabric.Timestamp) fabric.Sequence {
	return min(max(previous+1, fabric.Sequence(at)), fabric.MaxSequence)
}

// workQueue is a FIFO that holds each element once, so the size of the tables bounds it.
type workQueue[Element comparable] struct {
	order  []Element
	queued map[Element]struct{}
}

func (queue *workQueue[Element]) add(element Element) {
	if _, isQueued := queue.queued[element]; isQueued {
		return
	}
	if queue.queued == nil {
		queue.queued = map[Element]struct{}{}
	}
	queue.queued[element], queue.order = struct{}{}, append(queue.order, element)
}

func (queue *workQueue[Element]) getLength() int { return len(queue.order) }

func (queue *workQueue[Element]) takeFirst() Element {
	first := queue.order[0]
	delete(queue.queued, first)
	if queue.order = queue.order[1:]; len(queue.order) == 0 {
		// A map keeps its largest size.
		*queue = workQueue[Element]{}
	}
	return first
}
