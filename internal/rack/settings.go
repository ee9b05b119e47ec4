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
	// settings is nil if isAnswered is false, or if no port has the address.
	settings   *PortSettings
	isAnswered bool
}

// settingsReader is the rack that has last requested the settings of a port.
type settingsReader struct {
	rack      fabric.RackID
	expiresAt fabric.Instant
}

// settingsTable holds the requests of one rack, and those for its ports.
type settingsTable struct {
	requests map[fabric.Key]*settingsRequest
	readers  map[fabric.Key]settingsReader
}

// RequestSettings sends one request of rack id to the rack that has the address with key, which then refuses updates for settingsLease.
// If there is none, the rack probes the guest of its own inactive port.
func (migrator *Migrator) RequestSettings(now fabric.Instant, id fabric.RackID, key fabric.Key) {
	if rack := migrator.host.racksByID[id]; rack != nil {
		for index := range rack.links {
			if link := &rack.links[index]; link.session.IsUp() {
				migrator.host.sendPacket(link, &packet.Packet{Kind: packet.KindSettings, Rack: id, SourceRack: id, Key: key, RequestedAt: now})
			}
		}
	}
}

// CollectSettings makes rack id keep the answers to RequestSettings from now until ForgetSettings, and returns the result so far.
// The settings are nil if no port has the address.
func (migrator *Migrator) CollectSettings(now fabric.Instant, id fabric.RackID, key fabric.Key) (_ *PortSettings, isAnswered bool) {
	rack := migrator.host.racksByID[id]
	if rack == nil {
		return nil, true
	}
	table := &rack.migrations.settings
	if table.requests == nil {
		table.requests = map[fabric.Key]*settingsRequest{}
	}
	if table.requests[key] == nil {
		table.requests[key] = &settingsRequest{startedAt: now}
	}
	return table.requests[key].settings, table.requests[key].isAnswered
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

func (migrator *Migrator) handleSettings(now fabric.Instant, rack *rack, source *link, input *packet.Packet) {
	switch request := rack.migrations.settings.requests[input.Key]; {
	case input.Target == fabric.NoRack:
		migrator.answerSettingsRequest(now, rack, source, input)
	case request != nil && !request.isAnswered && input.RequestedAt >= request.startedAt && input.RequestedAt <= now:
		request.addPart(input.Body)
	case len(input.Body) == 0 && rack.isPrepared(input.Key) && rack.findOwnVM(input.Key).hasPort:
		// The guest has left its source. It has sent no RARP if its link was down.
		migrator.host.prober.probeOwner(now, rack.ports.byKey[input.Key], rack.findOwnVM(input.Key))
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
	table.readers[key] = settingsReader{request.SourceRack, now.Add(settingsLease)}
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
func (request *settingsRequest) addPart(body []byte) {
	if len(body) <= partHeaderSize || body[4] >= body[5] {
		request.isAnswered = len(body) == 0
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
		request.settings, request.isAnswered = &settings, true
	}
}
