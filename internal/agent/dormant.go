package agent

import (
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/rack"
)

// The records of a rack that the configuration lacks at a start stay in the store, because the rack ID may be mistyped. They are
// restored by a start with the rack. A reload that adds the rack may instead reuse the ID of a retired one.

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

func (agent *Agent) hasRack(id fabric.RackID) bool {
	_, err := agent.host.GetVM(id, fabric.Key{})
	return !errors.Is(err, rack.ErrUnknownRack)
}

// omitDormantRecords deletes from records those of the racks that the process lacks.
func (agent restorer) omitDormantRecords(records map[string][]byte) {
	counts := map[fabric.RackID]int{}
	for key := range records {
		if id := getRecordRack(key); !agent.hasRack(id) {
			counts[id]++
			delete(records, key)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(counts)) {
		agent.logger.Error("the VM store has a rack that the configuration lacks; a start with that rack restores its VMs", "rack", id, "records", counts[id])
	}
}

// copyDormantRecords runs on the loop. It returns the records of the racks that settings adds.
func (agent *Agent) copyDormantRecords(settings config.RackHost) map[string][]byte {
	added := collectRackIDs(settings)
	maps.DeleteFunc(added, func(id fabric.RackID, _ bool) bool { return agent.hasRack(id) })
	if len(added) == 0 {
		return nil
	}
	return agent.store.CopyRecords(func(key string) bool { return added[getRecordRack(key)] })
}

// adoptRecords runs on the loop, with a result of copyDormantRecords. It restores each rack in which a VM still has its device, and
// deletes the records of the others, which are new racks.
func (agent restorer) adoptRecords(records map[string][]byte) {
	isSameRack, deleted := map[fabric.RackID]bool{}, map[string][]byte{}
	for key, value := range records {
		var saved savedVM
		if id := getRecordRack(key); !isSameRack[id] && json.Unmarshal(value, &saved) == nil && hasDevice(&saved.VM) && saved.Failure == "" {
			description, err := agent.devices.Inspect(getLocation(&saved.VM))
			isSameRack[id] = err == nil && description.Identity == saved.Identity
		}
	}
	for key := range records {
		if !isSameRack[getRecordRack(key)] {
			deleted[key] = nil
			delete(records, key)
		}
	}
	if len(deleted) > 0 {
		agent.logger.Warn("deleted the stored VMs of an earlier rack with the ID of an added one", "records", len(deleted))
		agent.store.PutAll(deleted)
	}
	agent.restoreRecords(records)
}

func (agent restorer) restoreRecords(records map[string][]byte) {
	agent.restoreRouting(records)
	agent.restoreVMs(records)
}
