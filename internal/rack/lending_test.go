package rack

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/rack/racktest"
)

func TestInactiveOrFailedPortLendsItsMAC(t *testing.T) {
	owner, backup, child := makeVM(1, true), makeVM(2, true), makeVM(3, false)
	for name, test := range map[string]struct {
		isFailed bool
		endLoan  func(*fixture)
		// expectedCounts holds the frames at the ports of owner and backup.
		expectedState  api.VMState
		expectedCounts [2]int
	}{
		"RARP": {false, func(f *fixture) { f.sendFromPort(owner, packet.AppendRARP(nil, owner.MAC)) }, api.VMPending, [2]int{1, 0}},
		"activation": {false, func(f *fixture) {
			f.requireNoError(f.host.ActivateVM(f.Now, testRack, getKey(owner)))
			f.sendFromPort(owner, newDataFrame(owner.MAC))
		}, api.VMPending, [2]int{1, 0}},
		"other frame":          {false, func(f *fixture) { f.sendFromPort(owner, newDataFrame(owner.MAC)) }, api.VMInactive, [2]int{0, 1}},
		"deletion of backup":   {false, func(f *fixture) { f.requireNoError(f.host.DeleteVM(f.Now, testRack, getKey(backup))) }, api.VMInactive, [2]int{}},
		"failure of backup":    {false, func(f *fixture) { f.host.FailVM(testRack, getKey(backup)) }, api.VMInactive, [2]int{}},
		"deletion of inactive": {false, func(f *fixture) { f.requireNoError(f.host.DeleteVM(f.Now, testRack, getKey(owner))) }, api.VMPending, [2]int{0, 1}},
		"failed, no backup":    {true, func(f *fixture) { f.requireNoError(f.host.UpdatePort(f.Now, testRack, &Arrival{VM: backup})) }, api.VMFailed, [2]int{}},
	} {
		t.Run(name, func(t *testing.T) {
			f, ownerPort := newPortFixture(t, Arrival{VM: owner, Sequence: 10, State: api.VMInactive, MACs: []fabric.MAC{child.MAC}})
			backupPort := new(recordingPort)
			f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: backup, Port: backupPort, MACs: []fabric.MAC{owner.MAC}}))
			if test.isFailed {
				f.host.FailVM(testRack, getKey(owner))
			}
			countDeliveries := func(destination fabric.MAC) [2]int {
				ownerPort.frames, backupPort.frames = nil, nil
				f.deliverFrame(0, testVNI, packet.AppendUDP(nil, &packet.UDP{SourceMAC: makeVM(9, true).MAC, DestinationMAC: destination}))
				return [2]int{len(ownerPort.frames), len(backupPort.frames)}
			}
			before := f.getVM(owner)
			f.sendFromPort(backup, newDataFrame(owner.MAC))
			f.RunFor(time.Second)
			isAnnouncement := func(output racktest.Output) bool {
				return len(output.Frame) > 0 && packet.GetSource(output.Frame) == owner.MAC && !output.IsManaged && output.LastSeen.Announcement != 0
			}
			if !slices.ContainsFunc(f.TakeOutputs(), isAnnouncement) || f.host.HasVM(testRack, getKey(child)) {
				t.Error("expected an announcement of the lent MAC, and none of the owner's further MAC")
			}
			if unicast, broadcast := countDeliveries(owner.MAC), countDeliveries(fabric.BroadcastMAC); unicast != [2]int{0, 1} || broadcast != unicast {
				t.Errorf("the ports got %v unicast and %v broadcast frames, expected one at the backup", unicast, broadcast)
			}
			if during := f.getVM(owner); !reflect.DeepEqual(during, before) {
				t.Errorf("the loan has changed the status from %+v to %+v", before, during)
			}
			test.endLoan(f)
			if counts, status := countDeliveries(owner.MAC), f.getVM(owner); counts != test.expectedCounts || status.State != test.expectedState {
				t.Errorf("the ports got %v frames in the state %s, expected %v and %s", counts, status.State, test.expectedCounts, test.expectedState)
			}
		})
	}
}
