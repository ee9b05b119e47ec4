package check

import (
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/plan"
	"bilvane.example/evpn/internal/lab/report"
	"bilvane.example/evpn/internal/lab/scenario"
	"bilvane.example/evpn/internal/lab/topology"
)

// syntheticHistory writes the logs of the reference scenario. Each move reaches every switch that ever
// imports its tenant segment 20 ms later. The checkpoints are empty, so final_mismatches fires.
type syntheticHistory struct {
	*model
	benchmark *testing.B
	directory string
	run       *history.Run
}

func newSyntheticHistory(b *testing.B) *syntheticHistory {
	source, err := scenario.LoadFile("../../../scenarios/bilvane.yaml")
	if err != nil {
		b.Fatal(err)
	}
	source.Faults = nil
	schedule := plan.Build(topology.Build(source, 20000))
	run := &history.Run{LoadStart: fabric.Instant(time.Second), SettledAt: fabric.Instant(time.Second + schedule.SettledAt)}
	return &syntheticHistory{newModel(NewOracle(schedule), run.LoadStart), b, b.TempDir(), run}
}

// addRestart kills targets for 1 ms.
func (h *syntheticHistory) addRestart(elapsed time.Duration, targets []*router) {
	fault := history.Fault{Action: history.ActionKill, Disk: "empty", StartedAt: h.run.LoadStart.Add(elapsed), UndoneAt: h.run.LoadStart.Add(elapsed + time.Millisecond)}
	for _, target := range targets {
		fault.Nodes = append(fault.Nodes, target.ID)
	}
	h.run.Faults = append(h.run.Faults, fault)
}

func (h *syntheticHistory) openLog(r *router, now fabric.Instant) *history.Recorder {
	recorder, err := history.CreateRecorder(h.directory, r.Name, choose(r.isReflector, history.RoleReflector, history.RoleSwitch), r.ID, now)
	if err != nil {
		h.benchmark.Fatal(err)
	}
	return recorder
}

func (h *syntheticHistory) closeLog(recorder *history.Recorder) {
	if err := recorder.Close(); err != nil {
		h.benchmark.Fatal(err)
	}
}

func (h *syntheticHistory) writeLogs(r *router) {
	table := &fakeNode{segments: map[fabric.VNI]map[fabric.MAC]fabric.RackID{}}
	for _, l := range r.links {
		for _, host := range h.racks[l.rack].hostings {
			table.segments[host.segment.vni] = nil
		}
	}
	isImported := func(vni fabric.VNI) bool {
		_, isHosted := table.segments[vni]
		return r.isReflector || isHosted
	}
	recorder, faults, at := h.openLog(r, 1), h.run.Faults, h.run.LoadStart
	recorder.ObserveServing(1, true)
	recorder.Checkpoint(1, table)
	for _, event := range h.oracle.Events {
		at = max(at, h.run.LoadStart.Add(event.At+20*time.Millisecond))
		for ; len(faults) > 0 && faults[0].StartedAt <= at; faults = faults[1:] {
			if at = max(at, faults[0].UndoneAt); slices.Contains(faults[0].Nodes, r.ID) {
				h.closeLog(recorder)
				recorder = h.openLog(r, faults[0].UndoneAt)
				h.writeTable(recorder, r, faults[0].UndoneAt, isImported)
			}
			h.writeRoutes(recorder, r, faults[0].UndoneAt)
		}
		if key := h.oracle.VMs[event.VM].Key; isImported(key.VNI) {
			recorder.ObserveAddress(at, key, event.Rack)
		}
	}
	recorder.Checkpoint(h.run.SettledAt, table)
	h.closeLog(recorder)
}

// writeTable omits the first VM of the last tenant segment, which makes the checker search every table for a copy.
func (h *syntheticHistory) writeTable(recorder *history.Recorder, r *router, now fabric.Instant, isImported func(fabric.VNI) bool) {
	omitted := h.segments[len(h.segments)-1].vms[0]
	for _, current := range h.segments {
		if !isImported(current.vni) {
			continue
		}
		for _, index := range current.vms {
			if rack := h.vms[index].getRackAt(now.Add(-20 * time.Millisecond)); rack != fabric.NoRack && index != omitted {
				recorder.ObserveAddress(now, h.oracle.VMs[index].Key, rack)
			}
		}
		if !r.isReflector {
			recorder.ObserveSegment(now, current.vni, node.SegmentComplete)
		}
	}
	recorder.ObserveServing(now, true)
}

// writeRoutes makes each switch advertise all VMs of its racks again, and one reflector acknowledge each.
func (h *syntheticHistory) writeRoutes(recorder *history.Recorder, r *router, now fabric.Instant) {
	for index, source := range h.oracle.VMs {
		switch {
		case r.isReflector && index%len(h.reflectors) == r.index && len(h.vms[index].locationEpochs) == 1:
			recorder.ObserveAcknowledgement(now, source.Key, source.Rack)
		case r.hasRack(source.Rack):
			recorder.ObserveConfirmation(now, source.Key, source.Rack)
			recorder.ObserveAdvertisement(now, &fabric.Address{Key: source.Key, Rack: source.Rack})
		}
	}
}

// runBenchmark reports the memory that the Go runtime has mapped at its peak, which excludes the logs.
func (h *syntheticHistory) runBenchmark(isExpected func(*report.Report) bool) {
	for _, current := range h.routers {
		h.writeLogs(current)
	}
	logs, err := history.OpenDirectory(h.directory)
	if err != nil {
		h.benchmark.Fatal(err)
	}
	h.benchmark.Cleanup(func() { _ = logs.Close() })
	input := &Input{Oracle: h.oracle, Run: h.run, Logs: logs.Logs}
	h.model = nil
	debug.FreeOSMemory()
	for h.benchmark.Loop() {
		if result, err := Check(input); err != nil {
			h.benchmark.Fatal(err)
		} else if !isExpected(result) {
			h.benchmark.Fatalf("unexpected violations %v, or moves %+v", result.Violations, result.Move)
		}
	}
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	h.benchmark.ReportMetric(float64(statistics.Sys>>20), "peak-MiB")
}

func BenchmarkCheckReferenceSize(b *testing.B) {
	newSyntheticHistory(b).runBenchmark(func(result *report.Report) bool {
		return result.Move.Max == 20 && result.CountViolations() == result.Violations[report.FinalMismatches]
	})
}

// BenchmarkCheckWideFaults restarts every reflector twice, and then every node of one site.
func BenchmarkCheckWideFaults(b *testing.B) {
	h := newSyntheticHistory(b)
	h.addRestart(15*time.Second, h.reflectors)
	h.addRestart(30*time.Second, h.reflectors)
	h.addRestart(45*time.Second, slices.DeleteFunc(slices.Clone(h.routers), func(r *router) bool { return r.Site != 3 }))
	h.runBenchmark(func(result *report.Report) bool { return result.Violations[report.LostAddresses] > 0 })
}
