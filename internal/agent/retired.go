package agent

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
)

// A rack that the configuration lacks may be mistyped or retired, and an ID that returns may be the same rack or a new one. Only
// retired_racks tells. Each of its entries deletes the records of its rack once, and without one no attached VM is deleted or omitted.

// retirementKeyPrefix begins the key of each entry that the store has applied. The value is a JSON array, which no release decodes as a VM.
const retirementKeyPrefix = "retirement-"

func formatRetirementKey(retired config.RetiredRack) string {
	return fmt.Sprintf("%s%d-%d", retirementKeyPrefix, retired.ID, retired.Time.Unix())
}

func isRetirementKey(key string) bool { return strings.HasPrefix(key, retirementKeyPrefix) }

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

// applyRetirements applies the entries of retired_racks that are not in records yet, and returns the changes for the store. It deletes
// the records of their racks, and every applied entry, from records.
func applyRetirements(records map[string][]byte, settings config.RackHost) map[string][]byte {
	changes, isRetired := map[string][]byte{}, map[fabric.RackID]bool{}
	for _, retired := range settings.RetiredRacks {
		if key := formatRetirementKey(retired); records[key] == nil {
			changes[key], isRetired[retired.ID] = []byte("[]"), true
		}
	}
	maps.DeleteFunc(records, func(key string, _ []byte) bool {
		if !isRetirementKey(key) && isRetired[getRecordRack(key)] {
			changes[key] = nil
			return true
		}
		return isRetirementKey(key)
	})
	return changes
}

// checkOmittedRacks fails if records has an attached VM of a rack that settings lacks.
func checkOmittedRacks(records map[string][]byte, settings config.RackHost) (refusal error) {
	ids, vmCounts := collectRackIDs(settings), map[fabric.RackID]int{}
	for key, value := range records {
		var record decodedRecord
		if name, err := parseRecordKey(key); err == nil && !ids[name.Rack] && json.Unmarshal(value, &record) == nil && record.Detached == nil && !record.IsConfigured {
			vmCounts[name.Rack]++
		}
	}
	for _, id := range slices.Sorted(maps.Keys(vmCounts)) {
		refusal = errors.Join(refusal, fmt.Errorf("racks lacks rack %d, of which the VM store has %d attached VMs: "+
			"correct racks, or add the rack to retired_racks in this process's file to delete those", id, vmCounts[id]))
	}
	return refusal
}

// checkRetiredRacks runs on the loop. It refuses next if that both keeps a rack with attached VMs and retires it.
func (agent *Agent) checkRetiredRacks(next config.RackHost) error {
	if len(next.RetiredRacks) == 0 {
		return nil
	}
	applied, ids, isRetired := agent.store.CopyRecords(isRetirementKey), collectRackIDs(next), map[fabric.RackID]bool{}
	for _, retired := range next.RetiredRacks {
		if ids[retired.ID] && applied[formatRetirementKey(retired)] == nil {
			isRetired[retired.ID] = true
		}
	}
	for name, attached := range agent.attachments {
		if isRetired[name.Rack] && !attached.origin.IsConfigured {
			return fmt.Errorf("rack %d is in retired_racks, and still has VMs here: to undo the retirement, delete that entry; "+
				"to give the ID to a new rack, detach them, or stop the process and start it with the new file", name.Rack)
		}
	}
	return nil
}

// saveRetirements takes the result of applyRetirements.
func (agent restorer) saveRetirements(changes map[string][]byte) {
	for key, value := range agent.store.CopyRecords(func(key string) bool { _, isChanged := changes[key]; return isChanged }) {
		agent.logger.Warn("deleted a record of a retired rack", "key", key, "record", string(value))
	}
	agent.store.PutAll(changes)
}

// restoreAddedRacks runs on the loop, after a reload that may have changed the racks.
func (agent restorer) restoreAddedRacks(settings config.RackHost) {
	running := agent.rackIDs
	if agent.rackIDs = collectRackIDs(settings); maps.Equal(running, agent.rackIDs) && len(settings.RetiredRacks) == 0 {
		return
	}
	records := agent.store.CopyRecords(func(key string) bool {
		return isRetirementKey(key) || !running[getRecordRack(key)] || !agent.rackIDs[getRecordRack(key)]
	})
	agent.saveRetirements(applyRetirements(records, settings))
	// The records of a rack that an earlier reload has removed may still await their deletion.
	for _, name := range agent.changes.listNames() {
		delete(records, formatRecordKey(name))
	}
	agent.restoreRecords(records)
}

// restoreRecords leaves the other records of an omitted rack in the store. They keep a configured VM away that has left.
func (agent restorer) restoreRecords(records map[string][]byte) {
	maps.DeleteFunc(records, func(key string, _ []byte) bool { return !agent.rackIDs[getRecordRack(key)] })
	agent.restoreRouting(records)
	agent.restoreVMs(records)
}
