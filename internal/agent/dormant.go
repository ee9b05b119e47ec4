package agent

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
)

// The records of a rack that the configuration lacks at a start are dormant: its ID may be mistyped, or the rack may be retired. They
// are restored only by a correction, in which the ID replaces one of its substitutes. Any other return of the ID may be a new rack,
// so the records are archived: they stay in the store, and are never restored.

// The values of both kinds of key are JSON arrays, which no release decodes as a VM.
const substitutesKeyPrefix, archiveKeyPrefix = "substitutes-", "archived-"

// getRecordRack returns the first number in key, which is the rack of every kind of record.
func getRecordRack(key string) fabric.RackID {
	digits, _, _ := strings.Cut(strings.TrimLeftFunc(key, func(character rune) bool { return !unicode.IsDigit(character) }), "-")
	// A key without a number belongs to fabric.NoRack.
	id, _ := strconv.ParseUint(digits, 10, 32)
	return fabric.RackID(id)
}

func collectRackIDs(settings config.RackHost) map[fabric.RackID]bool {
	ids := map[fabric.RackID]bool{}
	for _, configured := range settings.Racks {
		ids[configured.ID] = true
	}
	return ids
}

// resolveDormantRecords leaves in records those to restore for the racks next, and returns the changes for the store. running has the
// racks before a reload, and is nil at a start.
func (agent restorer) resolveDormantRecords(records map[string][]byte, running, next map[fabric.RackID]bool) map[string][]byte {
	keys, changes, emptyRacks := map[fabric.RackID][]string{}, map[string][]byte{}, maps.Clone(next)
	substituteRecords := map[fabric.RackID][]byte{}
	for key, value := range records {
		switch id := getRecordRack(key); {
		case strings.HasPrefix(key, substitutesKeyPrefix):
			substituteRecords[id] = value
			delete(records, key)
		case strings.HasPrefix(key, archiveKeyPrefix):
			delete(records, key)
		case running[id]:
			delete(emptyRacks, id)
			delete(records, key)
		default:
			delete(emptyRacks, id)
			keys[id] = append(keys[id], key)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(keys)) {
		var substitutes []fabric.RackID
		substitutesKey, wasDormant := fmt.Sprintf("%s%d", substitutesKeyPrefix, id), json.Unmarshal(substituteRecords[id], &substitutes) == nil
		isReplaced := slices.ContainsFunc(substitutes, func(substitute fabric.RackID) bool { return !next[substitute] })
		if next[id] && wasDormant {
			changes[substitutesKey] = nil
		}
		if next[id] && (isReplaced || !wasDormant) {
			continue
		}
		if !next[id] {
			agent.logger.Error("the VM store has a rack that the configuration lacks; correcting a mistyped ID restores its VMs", "rack", id, "records", len(keys[id]))
			if isReplaced || !wasDormant {
				// A mistyped ID is one of the racks without records. The type has no value that fails to encode.
				changes[substitutesKey], _ = json.Marshal(append([]fabric.RackID{}, slices.Sorted(maps.Keys(emptyRacks))...))
			}
		}
		for _, key := range keys[id] {
			if next[id] {
				agent.logger.Error("archived a record of an earlier rack with this ID; if the VM belongs here, attach it again", "rack", id, "record", string(records[key]))
				changes[key], changes[archiveKeyPrefix+key] = nil, fmt.Appendf(nil, "[%s]", records[key])
			}
			delete(records, key)
		}
	}
	return changes
}

// restoreAddedRacks runs on the loop, after a reload that may have changed the racks.
func (agent restorer) restoreAddedRacks(settings config.RackHost) {
	running := agent.rackIDs
	if agent.rackIDs = collectRackIDs(settings); maps.Equal(running, agent.rackIDs) {
		return
	}
	// The records of a rack that an earlier reload has removed may still await their deletion.
	records := agent.store.CopyRecords(func(string) bool { return true })
	for _, name := range agent.changes.listNames() {
		if !running[name.Rack] {
			delete(records, formatRecordKey(name))
		}
	}
	agent.store.PutAll(agent.resolveDormantRecords(records, running, agent.rackIDs))
	if len(records) > 0 {
		agent.restoreRecords(records)
	}
}

func (agent restorer) restoreRecords(records map[string][]byte) {
	agent.restoreRouting(records)
	agent.restoreVMs(records)
}
