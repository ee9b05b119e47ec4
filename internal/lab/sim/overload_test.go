package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/testtier"
	"bilvane.example/evpn/internal/lab/faults"
	"bilvane.example/evpn/internal/lab/topology"
)

// These tests bound the work per change under a backlog by that without one, so that no retry can sustain an overload.

// maxWorkRatio leaves room for the first retries, which every change has under a backlog and few have without.
const maxWorkRatio = 2

// work is what the switches have spent on changes.
type work struct{ routeCount, linkMessageCount, noticeCount, announcingFrameCount int }

// linkCounter counts the ARP frames, announcements and notices that a node receives on its links.
type linkCounter struct {
	node.Machine
	total *work
}

func (c linkCounter) HandleDatagram(now fabric.Instant, channel node.Channel, from fabric.Endpoint, payload []byte) {
	var decoded packet.Packet
	if packet.Decode(payload, &decoded) == nil {
		if _, isARP := packet.DecodeARP(decoded.Frame); isARP || decoded.Kind == packet.KindIdleQuery {
			c.total.linkMessageCount++
		}
		if decoded.Kind == packet.KindIdleQuery && decoded.IdleQuery.Location != packet.LocationUnstated {
			c.total.noticeCount++
		}
		if decoded.Kind == packet.KindLinkFrame && decoded.LastSeen.Announcement != 0 {
			c.total.announcingFrameCount++
		}
		c.total.linkMessageCount += len(decoded.Announcements)
	}
	c.Machine.HandleDatagram(now, channel, from, payload)
}

// countWork returns a function that reads the work since this call.
func (s *script) countWork() func() work {
	var total work
	for _, target := range slices.Concat(s.layout.Switches, s.layout.RackHosts) {
		running := s.hosts[target.ID].process
		running.machine = linkCounter{running.machine, &total}
	}
	initialRouteCount := s.countAdvertisements()
	return func() work {
		total.routeCount = s.countAdvertisements() - initialRouteCount
		return total
	}
}

// measureWork moves vmCount VMs at once, and returns the work per move until long after the fabric has caught up.
func measureWork(t *testing.T, vmCount int, saturation string, injectFault func(*script)) (routes, linkMessages float64) {
	s := startScenarioScript(t, fmt.Appendf(nil, `{seed: %d, topology: {sites: 2, reflectors_per_site: 2, switches: 12, racks: 16, segments: 8, vms: %d,
		unmanaged_vms: 0.5, site_rtt: 20ms}, load: {duration: 60s}, saturation: [%s],
		faults: [{at: 1s, action: evacuate, target: {role: rack, count: 8}, for: 1s}]}`, *scriptSeed, 2*vmCount, saturation))
	s.runFor(6 * time.Second)
	readWork := s.countWork()
	s.startLoad()
	s.loadStart = s.now.Add(loadLead)
	injectFault(s)
	s.runUntil(s.loadStart.Add(60 * time.Second))
	for _, event := range s.plan.Events {
		moved := config.VM{VNI: s.plan.GetVM(event.VM).VNI, MAC: event.VM.MAC()}
		if record, _ := s.getRecord(s.layout.Reflectors[0], moved); record.Location() != event.To {
			t.Errorf("the fabric has not caught up: %v is in rack %d, expected %d", moved.MAC, record.Location(), event.To)
			break
		}
	}
	total, moveCount := readWork(), float64(len(s.plan.Events))
	return float64(total.routeCount) / moveCount, float64(total.linkMessageCount) / moveCount
}

func TestWorkPerChangeDoesNotRiseWithTheBacklog(t *testing.T) {
	testtier.SkipIfShort(t)
	t.Parallel()
	const saturation = "{at: 0s, run_queue: 12, max_delay: 30ms, max_inputs: 48}"
	noFault := func(*script) {}
	baseRoutes, baseMessages := measureWork(t, 100, saturation, noFault)
	for name, injectFault := range map[string]func(*script){
		"burst": noFault,
		"burst during an outage of the reflectors": func(s *script) { s.pauseNodes(20*time.Second, s.layout.Reflectors...) },
		"burst during full disks": func(s *script) {
			repair := s.addCondition(faults.Fault{Kind: faults.FullDisk}, s.layout.Reflectors...)
			s.runFor(30 * time.Second)
			repair()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			routes, messages := measureWork(t, 10_000, saturation, injectFault)
			t.Logf("per move: %.1f routes and %.1f link messages, against %.1f and %.1f without a backlog", routes, messages, baseRoutes, baseMessages)
			if routes > maxWorkRatio*baseRoutes || messages > maxWorkRatio*baseMessages {
				t.Errorf("expected at most %d times the work without a backlog", maxWorkRatio)
			}
		})
	}
}

// A false detection looks like this to both ends.
func TestBriefLinkFailuresWithDeparturesAnnounceNoOtherVM(t *testing.T) {
	t.Parallel()
	s := startScriptWithIdleVMs(t)
	readWork := s.countWork()
	for index, target := range []topology.Node{s.layout.Switches[0], s.layout.Switches[2]} {
		repair := s.addCondition(faults.Fault{Kind: faults.LinkBlackhole, Links: []faults.Link{{Rack: rackA, Switch: target.RouterID}}})
		s.runFor(250 * time.Millisecond)
		moved := newVM(100, 4*index, false)
		s.moveVM(moved, rackA, rackB)
		s.waitForLocation(moveDeadline, moved, rackB, target)
		s.runFor(100 * time.Millisecond)
		repair()
		s.runFor(time.Second)
	}
	if count, limit := readWork().announcingFrameCount, idleVMCount/100; count > limit {
		t.Errorf("two moves during two link failures caused %d announcements, expected at most %d", count, limit)
	}
}

// Nearly every move starts a join, which takes 150 ms. So a switch of this fabric is never without one.
func TestRestartedSwitchServesWhileJoinsOverlap(t *testing.T) {
	testtier.SkipIfShort(t)
	t.Parallel()
	const restartAt, maxResyncTime = time.Second, 4 * time.Second
	s := startScenarioScript(t, fmt.Appendf(nil, `{seed: %d, topology: {sites: 2, reflectors_per_site: 2, switches: 8, racks: 16, links_per_rack: [2, 2],
		segments: 8000, vms: 8000, site_rtt: 20ms}, load: {duration: 7s, moves_per_second: 800}}`, *scriptSeed))
	s.startLoad()
	s.addCondition(faults.Fault{Kind: faults.Impair, Impairment: faults.Impairment{Delay: 150 * time.Millisecond}}, s.layout.Reflectors...)
	s.runFor(restartAt)
	restarted := s.layout.Switches[0]
	s.killNodes(restarted)
	s.startNodes(restarted)
	s.waitUntil(maxResyncTime, "the restarted switch serves", func() bool { return s.getSwitchStatus(restarted).IsServing })
}
