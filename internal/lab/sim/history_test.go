package sim

import (
	"runtime"
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/history"
)

// The checker sees an isolated route only in the acceptances, so a merge that logs none would hide it.
func TestEachNewLocationOfAReflectorHasALoggedOrigin(t *testing.T) {
	t.Parallel()
	type location struct {
		key  fabric.Key
		rack fabric.RackID
	}
	counts := map[history.Kind]int{}
	batch := Batch{FirstSeed: 1, Count: 20, WorkerCount: runtime.GOMAXPROCS(0), GetScenario: drawDefaultScenario}
	err := batch.Run(t.Context(), func(result *Result) error {
		changes, origins := map[location]bool{}, map[location]bool{}
		for index := range result.logs {
			log := &result.logs[index]
			err := log.Visit(func(record *history.Record) {
				id, isLive := location{record.Key, record.Rack}, record.Flag&history.FlagWithdrawal == 0
				switch counts[record.Kind]++; {
				case record.Kind == history.KindAddress && log.Role == history.RoleReflector && log.Incarnation == 0 && record.Rack != fabric.NoRack:
					changes[id] = true
				case (record.Kind == history.KindAcceptance || record.Kind == history.KindLoad) && isLive:
					origins[id] = true
				}
			})
			if err != nil {
				return err
			}
		}
		for id := range changes {
			if !origins[id] {
				t.Errorf("seed %d: no reflector has logged an acceptance or a load of %v in rack %d", result.Scenario.Seed, id.key, id.rack)
			}
		}
		return result.Err
	})
	if err != nil || counts[history.KindAcceptance] == 0 || counts[history.KindLoad] == 0 {
		t.Errorf("error %v, with %d acceptances and %d loads, expected some of each", err, counts[history.KindAcceptance], counts[history.KindLoad])
	}
}
