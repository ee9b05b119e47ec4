package agent

import (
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
// restored when the rack returns.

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
		agent.logger.Error("the VM store has a rack that the configuration lacks; its VMs are kept until it returns", "rack", id, "records", counts[id])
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

func (agent restorer) restoreRecords(records map[string][]byte) {
	agent.restoreRouting(records)
	agent.restoreVMs(records)
}
