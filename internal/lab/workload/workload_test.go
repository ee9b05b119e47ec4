package workload

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/plan"
	"bilvane.example/evpn/internal/lab/scenario"
	"bilvane.example/evpn/internal/lab/topology"
	"bilvane.example/evpn/internal/rack/racktest"
)

const (
	testScenario = `
seed: 3
topology: {sites: 2, reflectors_per_site: 1, switches: 6, racks: 8, links_per_rack: [2, 3], segments: 4, vms: 120, unmanaged_vms: 0.5}
load: {duration: 2s, moves_per_second: 200, cross_site_moves: 0.5, racing_moves: 0.3, churn_per_second: 10, unicast_pps: 2000, broadcast_pps: 50}
faults:
  - {at: 500ms, action: link_down, target: {role: link, rack: 0, count: 1}, for: 200ms}
`
	loadWallClock = racktest.WallClock + 12345
)

// process is one rack process with its switches.
type process struct {
	*racktest.Harness
	workload *Workload
}

func startProcesses(t *testing.T) (*plan.Plan, []process) {
	source, err := scenario.Parse("test.yaml", []byte(testScenario))
	if err != nil {
		t.Fatal(err)
	}
	schedule := plan.Build(topology.Build(source, topology.DefaultBasePort))
	var processes []process
	for _, host := range schedule.Topology.RackHosts {
		settings := schedule.Topology.BuildRackHostConfig(host.ID)
		harness := racktest.NewHarness(t, settings)
		recorder := history.NewMemoryRecorder(history.Header{Role: history.RoleRack, StartedAt: harness.Now})
		workload := New(settings, harness.GetEnvironment(), schedule, recorder)
		harness.Machine = workload
		harness.RunFor(0)
		processes = append(processes, process{harness, workload})
	}
	return schedule, processes
}

func (p process) getRecords(t *testing.T, kind history.Kind) (records []history.Record) {
	log := p.workload.recorder.GetLog()
	if err := log.Visit(func(record *history.Record) {
		if record.Kind == kind {
			records = append(records, *record)
		}
	}); err != nil {
		t.Fatal(err)
	}
	return records
}

func locateVM(schedule *plan.Plan, id topology.VMID, at time.Duration) fabric.RackID {
	location := schedule.GetVM(id).Rack
	for _, event := range schedule.Events {
		if event.VM == id && event.At <= at {
			location = event.To
		}
	}
	return location
}

func TestInitialVMsAreHeldUntilAnnounceAll(t *testing.T) {
	schedule, processes := startProcesses(t)
	pendingCount := 0
	for _, p := range processes {
		if p.RunFor(time.Second); len(p.TakeOutputs()) != 0 {
			t.Error("a held process sent a datagram")
		}
		p.workload.AnnounceAll(p.Now)
		pendingCount += p.workload.GetStatus(p.Now).PendingCount
	}
	if pendingCount != len(schedule.Topology.VMs) {
		t.Errorf("%d VMs are pending, expected %d", pendingCount, len(schedule.Topology.VMs))
	}
}

func TestEachPacketIsSentOnceEvenByALateProcess(t *testing.T) {
	schedule, processes := startProcesses(t)
	expected, actual := make(map[history.PacketID]fabric.RackID), make(map[history.PacketID]fabric.RackID)
	scheduledAt := make(map[history.PacketID]fabric.Instant)
	iterator := schedule.IteratePackets(nil)
	for planned, isFound := iterator.Next(); isFound; planned, isFound = iterator.Next() {
		if from := locateVM(schedule, planned.Source, planned.At); planned.IsBroadcast || from != locateVM(schedule, planned.Destination, planned.At) {
			id := history.PacketID{Flow: uint32(planned.Flow), Index: planned.Sequence}
			expected[id], scheduledAt[id] = from, racktest.Start.Add(planned.At)
		}
	}
	for index, p := range processes {
		p.workload.StartLoad(p.Now, loadWallClock)
		isLate := index == 1
		if isLate {
			p.Now = p.Now.Add(time.Second)
		}
		p.RunFor(schedule.End)
		for _, record := range p.getRecords(t, history.KindSent) {
			delay := record.Time.Sub(scheduledAt[record.Packet])
			if _, isRepeated := actual[record.Packet]; isRepeated || delay < 0 || !isLate && delay > sendTick {
				t.Fatalf("packet %+v: repeated %v, delay %v", record.Packet, isRepeated, delay)
			}
			actual[record.Packet] = record.Rack
		}
	}
	if len(expected) == 0 || !maps.Equal(actual, expected) {
		t.Errorf("the %d sent packets differ from the %d planned ones", len(actual), len(expected))
	}
}

func TestEventsRunOnScheduleWithThePlansSequence(t *testing.T) {
	schedule, processes := startProcesses(t)
	for _, p := range processes {
		p.workload.StartLoad(p.Now, loadWallClock)
		p.RunFor(schedule.LoadEnd)
		outputs := p.TakeOutputs()
		for _, event := range schedule.Events {
			if !p.workload.localRacks[event.To] {
				continue
			}
			expected := packet.Announcement{Key: schedule.GetKey(event.VM), IP: schedule.GetIP(event.VM), Sequence: fabric.Sequence(loadWallClock.Add(event.At))}
			if !slices.ContainsFunc(outputs, func(output racktest.Output) bool {
				arp, _ := packet.DecodeARP(output.Frame)
				isUnmanagedRound := arp.SenderMAC == expected.MAC && (arp.Operation == packet.RARPRequest) == event.IsMove()
				return output.At == racktest.Start.Add(event.At) && output.Rack == event.To &&
					(isUnmanagedRound || slices.Contains(output.Announcements, expected))
			}) {
				t.Fatalf("event %+v was not announced at its time", event)
			}
		}
		for id := range topology.VMID(schedule.CountVMs()) {
			for rack := range p.workload.localRacks {
				if expected := locateVM(schedule, id, schedule.End) == rack; p.workload.HasVM(rack, schedule.GetKey(id)) != expected {
					t.Fatalf("VM %d in rack %d: expected %v", id, rack, expected)
				}
			}
		}
	}
}

func (p process) findLink(rack fabric.RackID) *racktest.Link {
	return p.Links[slices.IndexFunc(p.Links, func(link *racktest.Link) bool { return link.Rack == rack })]
}

func TestDueEventPrecedesInput(t *testing.T) {
	schedule, processes := startProcesses(t)
	p := processes[0]
	event := schedule.Events[slices.IndexFunc(schedule.Events, func(event plan.Event) bool { return p.workload.localRacks[event.From] })]
	probe := packet.Packet{Kind: packet.KindLinkFrame, VNI: schedule.GetKey(event.VM).VNI, Frame: packet.AppendProbe(nil, packet.Probe{}, event.VM.MAC(), schedule.GetIP(event.VM))}
	p.workload.StartLoad(p.Now, loadWallClock)
	for _, at := range []time.Duration{event.At - 1, event.At} {
		p.Now = racktest.Start.Add(at)
		p.Deliver(p.findLink(event.From), probe)
		if actual := p.workload.GetStatus(p.Now).Counters.ProbesAnswered; actual != 1 {
			t.Fatalf("%d probes were answered by %v, expected only the one before the departure at %v", actual, at, event.At)
		}
	}
}

// forwardFrame carries the test packet that from has just sent into rack, through one switch.
func forwardFrame(t *testing.T, from, to process, rack fabric.RackID, through fabric.RouterID) {
	outputs := slices.DeleteFunc(from.TakeOutputs(), func(output racktest.Output) bool { return output.Kind == packet.KindLinkAck })
	if len(outputs) != 1 {
		t.Fatalf("got %d datagrams, expected 1", len(outputs))
	}
	history.NewMemoryRecorder(history.Header{Node: through}).ObserveFrame(from.Now, outputs[0].Frame)
	to.Deliver(to.findLink(rack), outputs[0].Packet)
}

func TestManualMoveAndPing(t *testing.T) {
	_, processes := startProcesses(t)
	const source, destination topology.VMID = 0, 1
	const sourceRack, destinationRack fabric.RackID = 1, 2
	for _, p := range processes {
		if err := errors.Join(p.workload.MoveVM(p.Now, source, sourceRack), p.workload.MoveVM(p.Now, destination, destinationRack)); err != nil {
			t.Fatal(err)
		}
		if p.workload.MoveVM(p.Now, 1<<30, sourceRack) == nil || p.workload.MoveVM(p.Now, source, 9) == nil {
			t.Error("MoveVM accepted a VM or rack that does not exist")
		}
	}
	first, second := processes[0], processes[1]
	if _, err := second.workload.StartPing(second.Now, source, destination); !errors.Is(err, ErrNotLocal) {
		t.Errorf("got %v, expected %v", err, ErrNotLocal)
	}
	id, err := first.workload.StartPing(first.Now, source, destination)
	if err != nil {
		t.Fatal(err)
	}
	forwardFrame(t, first, second, destinationRack, 71)
	first.Now = first.Now.Add(time.Millisecond)
	forwardFrame(t, second, first, sourceRack, 72)
	result, _ := first.workload.GetPingResult(id)
	if !result.IsAnswered || result.RoundTrip != time.Millisecond || result.DestinationRack != destinationRack ||
		!slices.Equal(result.Path, []fabric.RouterID{71}) || !slices.Equal(result.ReturnPath, []fabric.RouterID{72}) {
		t.Errorf("got %+v, expected an answer from rack 2 after 1ms, through switches 71 and 72", result)
	}
	if received := second.getRecords(t, history.KindReceived); len(received) != 1 || received[0].Flag&history.FlagDelivered == 0 {
		t.Errorf("got %+v, expected one delivered packet", received)
	}
}

func TestEventsAreRefusedAfterStartOfLoad(t *testing.T) {
	_, processes := startProcesses(t)
	p := processes[0]
	events := p.workload.ScheduleEvents(time.Millisecond)
	if err := p.workload.SetEvents(p.Now, p.Now-1, events); err == nil {
		t.Error("SetEvents succeeded after the start")
	}
	if err := p.workload.SetEvents(p.Now, p.Now+1, events); err != nil || !slices.Equal(p.workload.events, events) {
		t.Errorf("SetEvents before the start returned %v, and kept %d of %d events", err, len(p.workload.events), len(events))
	}
}
