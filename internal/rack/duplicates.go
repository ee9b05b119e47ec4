package rack

import (
	"maps"

	"bilvane.example/evpn/api/fabric"
)

// duplicateTable has the VMs whose announcement a switch holds back, because their address is a duplicate. Each value is the
// vm.generation of that announcement, so an entry ends with it.
type duplicateTable map[fabric.Key]uint32

func (table *vmTable) recordDeferral(entry *vm) {
	if table.duplicates == nil {
		table.duplicates = duplicateTable{}
	}
	if _, isKnown := table.duplicates[entry.key]; !isKnown {
		table.countDuplicates()
	}
	table.duplicates[entry.key] = entry.generation
}

// countDuplicates also deletes the entries that have ended.
func (table *vmTable) countDuplicates() int {
	maps.DeleteFunc(table.duplicates, func(key fabric.Key, generation uint32) bool {
		entry := table.findActive(key)
		return entry == nil || !entry.isPending() || entry.generation != generation
	})
	return len(table.duplicates)
}
