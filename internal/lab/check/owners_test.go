package check

import (
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/plan"
	"bilvane.example/evpn/internal/lab/report"
)

const reusedIP fabric.IPv4 = 9

// reuseIP passes reusedIP from vmInRack2 to managedVM, which moves to rack 2 at 1 s. switch1 has that move from learnedAt on.
func (s *script) reuseIP(learnedAt milliseconds) {
	s.oracle.Tenures = map[fabric.IPv4][]plan.Tenure{reusedIP: {{VM: vmInRack2, End: 900 * time.Millisecond}, {VM: managedVM, Start: time.Second}}}
	s.moveVM(1000, managedVM, 2)
	s.setAddress(1010, exclude(holders, switch1), managedVM, 2)
	s.setAddress(learnedAt, list(switch1), managedVM, 2)
}

// addIPRecord logs a query of rack 1 to switch1, or with KindIPOwner a frame that names vm.
func (s *script) addIPRecord(at milliseconds, kind history.Kind, flag uint8, vm int) {
	s.addStep(at, list(rackProcess), func(n *fakeNode, now fabric.Instant) {
		n.Append(&history.Record{Time: now, Kind: kind, Flag: flag, Rack: 1, Node: switch1, Key: s.oracle.VMs[vm].Key, Packet: history.NewQueryID(reusedIP, vmInRack1)})
	})
}

func (s *script) answerQuery(at milliseconds, flag uint8, vm int) {
	s.addIPRecord(at, history.KindIPQuery, flag, vm)
	s.addIPRecord(at+1, history.KindIPOwner, flag, vm)
}

var ownerCases = []violationCase{
	{"former owner is answered after the new address has arrived", report.WrongOwners, "", func(s *script, isBroken bool) {
		s.reuseIP(choose[milliseconds](isBroken, 1490, 1510))
		s.answerQuery(1500, 0, vmInRack2)
	}},
	{"packet is routed to the former owner after the deadline", report.WrongOwners, "", func(s *script, isBroken bool) {
		s.reuseIP(1010)
		s.answerQuery(choose[milliseconds](isBroken, 3010, 2990), history.FlagRouted, vmInRack2)
	}},
	{"announcement of the former owner is the last", report.WrongOwners, "", func(s *script, isBroken bool) {
		s.reuseIP(1010)
		s.addIPRecord(1511, history.KindIPOwner, history.FlagAnnouncement, choose(isBroken, managedVM, vmInRack2))
		s.addIPRecord(1512, history.KindIPOwner, history.FlagAnnouncement, choose(isBroken, vmInRack2, managedVM))
	}},
	{"announcement of the former owner arrives late without a fault", report.WrongOwners, exemptAnnouncementDelayed, func(s *script, isBroken bool) {
		s.reuseIP(1010)
		s.partition(choose[milliseconds](isBroken, 300, 800), choose[milliseconds](isBroken, 400, 900), "data", list(switch3), nil)
		s.addIPRecord(1511, history.KindIPOwner, history.FlagAnnouncement, vmInRack2)
	}},
	{"owner is not found after settling", report.WrongOwners, "", func(s *script, isBroken bool) {
		s.reuseIP(1010)
		if s.addIPRecord(settledAt, history.KindIPQuery, 0, managedVM); !isBroken {
			s.addIPRecord(settledAt+1, history.KindIPOwner, 0, managedVM)
		}
	}},
}
