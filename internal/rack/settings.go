package rack

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"hash/crc32"
	"maps"
	"slices"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
)

// The destination of a migration whose caller cannot reach the source reads the port's settings through the fabric
// (journal/settings-of-incoming-ports.md). An answer is PortSettings as JSON, in parts.

const (
	// settingsLease is how long after a request the source assumes that its guest is about to migrate.
	settingsLease = 5 * time.Second
	// partHeaderSize is the checksum of the whole text(4), the part's index(1) and the number of parts(1).
	partHeaderSize = 6
)

// PortSettings is what api.UpdateVM can change, and the IPs at which the guest can be probed.
type PortSettings struct {
	api.Policy
	IP           fabric.IPv4       `json:"ip,omitempty"`
	MACs         []fabric.MAC      `json:"macs,omitempty"`
	VirtualMACs  []fabric.MAC      `json:"virtual_macs,omitempty"`
	ProbeTargets []api.ProbeTarget `json:"probe_targets,omitempty"`
}

// settingsRequest collects the answers to the requests since startedAt.
type settingsRequest struct {
	startedAt fabric.Instant
	checksum  uint32
	parts     [][]byte
	SettingsAnswer
}

// SettingsAnswer is the result of CollectSettings.
type SettingsAnswer struct {
	// Settings is nil unless IsAnswered is set, and some port has the address.
	Settings   *PortSettings
	IsAnswered bool
	// UnreachableAt is when a switch has last had no path to the rack of the address, or zero.
	UnreachableAt fabric.Instant
}

// settingsReader is the rack that has last requested the settings of a port.
type settingsReader struct {
	rack      fabric.RackID
	expiresAt fabric.Instant
	// requestedAt is that of its last request.
	requestedAt fabric.Instant
}

// settingsTable holds the requests of one rack, and those for its ports.
type settingsTable struct {
	requests map[fabric.Key]*settingsRequest
	readers  map[fabric.Key]settingsReader
}

// RequestSettings sends one request of rack id to the rack that has the address with key, which then refuses updates for settingsLease.
func (migrator *Migrator) RequestSettings(now fabric.Instant, id fabric.RackID, key fabric.Key) {
	if rack := migrator.host.racksByID[id]; rack != nil {
		migrator.sendSettings(rack, &packet.Packet{Key: key, RequestedAt: now})
	}
}

// CollectSettings makes rack id keep the answers to RequestSettings from now until ForgetSettings, and returns the result so far.
func (migrator *Migrator) CollectSettings(now fabric.Instant, id fabric.RackID, key fabric.Key) SettingsAnswer {
	rack := migrator.host.racksByID[id]
	if rack == nil {
		return SettingsAnswer{IsAnswered: true}
	}
	table := &rack.migrations.settings
	if table.requests == nil {
		table.requests = map[fabric.Key]*settingsRequest{}
	}
	if table.requests[key] == nil {
		table.requests[key] = &settingsRequest{startedAt: now}
	}
	return table.requests[key].SettingsAnswer
}

// ForgetSettings ends CollectSettings.
func (migrator *Migrator) ForgetSettings(id fabric.RackID, key fabric.Key) {
	if rack := migrator.host.racksByID[id]; rack != nil {
		delete(rack.migrations.settings.requests, key)
	}
}

// GetSettingsReader returns the rack that holds a copy of the settings of the port with key, or fabric.NoRack.
func (migrator *Migrator) GetSettingsReader(now fabric.Instant, id fabric.RackID, key fabric.Key) fabric.RackID {
	if rack := migrator.host.racksByID[id]; rack != nil && now < rack.migrations.settings.readers[key].expiresAt {
		return rack.migrations.settings.readers[key].rack
	}
	return fabric.NoRack
}

// ReleaseSettingsReader follows the end of the port with key. It tells the rack that has read its settings, if any, without a request.
func (migrator *Migrator) ReleaseSettingsReader(now fabric.Instant, id fabric.RackID, key fabric.Key) {
	if migrator.GetSettingsReader(now, id, key) == fabric.NoRack {
		return
	}
	rack := migrator.host.racksByID[id]
	reader := rack.migrations.settings.readers[key]
	delete(rack.migrations.settings.readers, key)
	migrator.sendSettings(rack, &packet.Packet{Target: reader.rack, Key: key, RequestedAt: reader.requestedAt})
}

// sendSettings sends output on each link that is up.
func (migrator *Migrator) sendSettings(rack *rack, output *packet.Packet) {
	output.Kind, output.Rack, output.SourceRack = packet.KindSettings, rack.id, rack.id
	for index := range rack.links {
		if link := &rack.links[index]; link.session.IsUp() {
			migrator.host.sendPacket(link, output)
		}
	}
}

// IsSourceGone reports whether a request of the inactive VM with key has found no port with its address. The change observer learns of that.
func (migrator *Migrator) IsSourceGone(id fabric.RackID, key fabric.Key) bool {
	rack := migrator.host.racksByID[id]
	return rack != nil && rack.migrations.arrivals[key] != nil && rack.migrations.arrivals[key].isSourceGone
}

func (migrator *Migrator) handleSettings(now fabric.Instant, rack *rack, source *link, input *packet.Packet) {
	switch request, arrival := rack.migrations.settings.requests[input.Key], rack.migrations.arrivals[input.Key]; {
	case input.Target == fabric.NoRack:
		migrator.answerSettingsRequest(now, rack, source, input)
	case input.RequestedAt > now:
	case request != nil && !request.IsAnswered && input.RequestedAt >= request.startedAt:
		request.addPart(now, input.Body)
	case len(input.Body) == 0 && arrival != nil && input.RequestedAt >= arrival.enteredAt.Add(-settingsLease):
		arrival.isSourceGone = true
		migrator.host.observeChange(rack.id, input.Key)
	}
}

func (migrator *Migrator) answerSettingsRequest(now fabric.Instant, rack *rack, source *link, request *packet.Packet) {
	key := request.Key
	answer := packet.Packet{Kind: packet.KindSettings, Rack: rack.id, SourceRack: rack.id, Target: request.SourceRack, Key: key, RequestedAt: request.RequestedAt}
	port, entry := rack.ports.byKey[key], rack.findOwnVM(key)
	if port == nil || port.key != key || entry.activity == activityPrepared || entry.activity.isFailed() {
		migrator.host.sendPacket(source, &answer)
		return
	}
	table := &rack.migrations.settings
	if table.readers == nil {
		table.readers = map[fabric.Key]settingsReader{}
	}
	if _, isKnown := table.readers[key]; !isKnown {
		maps.DeleteFunc(table.readers, func(_ fabric.Key, reader settingsReader) bool { return reader.expiresAt <= now })
	}
	table.readers[key] = settingsReader{request.SourceRack, now.Add(settingsLease), request.RequestedAt}
	status := migrator.host.describeVM(rack, entry)
	// Each field has an encoding.
	text, _ := json.Marshal(PortSettings{Policy: port.policy, IP: status.IP, MACs: status.MACs, VirtualMACs: status.VirtualMACs, ProbeTargets: status.ProbeTargets})
	parts, checksum := slices.Collect(slices.Chunk(text, packet.MaxSettingsBodySize-partHeaderSize)), crc32.ChecksumIEEE(text)
	for index, part := range parts {
		answer.Body = append(append(binary.BigEndian.AppendUint32(answer.Body[:0], checksum), byte(index), byte(len(parts))), part...)
		migrator.host.sendPacket(source, &answer)
	}
}

// addPart discards the earlier parts if the settings have changed since.
func (request *settingsRequest) addPart(now fabric.Instant, body []byte) {
	switch {
	case len(body) == 1 && body[0] == packet.SettingsUnreachable:
		request.UnreachableAt = now
		return
	case len(body) <= partHeaderSize || body[4] >= body[5]:
		request.IsAnswered = len(body) <= 1
		return
	}
	if checksum := binary.BigEndian.Uint32(body); checksum != request.checksum || int(body[5]) != len(request.parts) {
		request.checksum, request.parts = checksum, make([][]byte, body[5])
	}
	if request.parts[body[4]] = slices.Clone(body[partHeaderSize:]); slices.ContainsFunc(request.parts, func(part []byte) bool { return part == nil }) {
		return
	}
	var settings PortSettings
	if text := bytes.Join(request.parts, nil); crc32.ChecksumIEEE(text) == request.checksum && json.Unmarshal(text, &settings) == nil {
		request.Settings, request.IsAnswered = &settings, true
	}
}
