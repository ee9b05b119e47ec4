package test

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/link/mtu"
)

// vmStateTable is the table of docs/hosts.md, for a managed VM of rack 1 with the sequence number 10. Each cell is
// the state afterwards and the rack of the address, or 0 for none. "!" means that the call fails.
//
// An inactive VM runs in rack 2 under 9, and a superseded one under 11. A departed one has been attached there by a
// migration that is not committed yet.
const vmStateTable = `
operation        | absent     | durable    | inactive    | superseded    | failed    | departed
attach           | durable 1  | durable 1  | !inactive 2 | superseded 2  | !failed 1 | !absent 2
attach-inactive  | inactive 0 | durable 1  | inactive 2  | superseded 2  | !failed 1 | !absent 2
attach-migration | durable 1  | durable 1  | durable 1   | superseded 2  | !failed 1 | !absent 2
attach-higher    | durable 1  | durable 1  | durable 1   | durable 1     | !failed 1 | !absent 2
attach-other     | durable 1  | !durable 1 | !inactive 2 | !superseded 2 | durable 1 | durable 1
activate         | !absent 0  | durable 1  | durable 1   | durable 1     | !failed 1 | !absent 2
prepare          | !absent 0  | durable 1  | !inactive 2 | superseded 2  | failed 1  | !absent 2
pause            | !absent 0  | !durable 1 | !inactive 2 | !superseded 2 | !failed 1 | !absent 2
detach           | !absent 0  | absent 0   | absent 2    | absent 2      | absent 0  | absent 2
detach-migration | !absent 0  | absent 1   | absent 2    | absent 2      | absent 1  | absent 2
migrate          | !absent 0  | absent 2   | !inactive 2 | !superseded 2 | !failed 1 | absent 2
migrate-abort    | !absent 0  | durable 1  | !inactive 2 | !superseded 2 | !failed 1 | !absent 2
commit           | absent 0   | durable 1  | inactive 2  | superseded 2  | failed 1  | absent 2
abort            | !absent 0  | durable 1  | !inactive 2 | !superseded 2 | !failed 1 | !absent 2
rarp             | absent 0   | durable 1  | durable 1   | durable 1     | !failed 1 | absent 2
other-frame      | absent 0   | durable 1  | inactive 2  | durable 1     | !failed 1 | absent 2
delete-device    | absent 0   | failed 1   | failed 2    | failed 2      | !failed 1 | absent 2
restart          | absent 0   | durable 1  | inactive 2  | superseded 2  | failed 1  | absent 2`

const stateAbsent api.VMState = "absent"

// vmCell is one cell of vmStateTable, with a VM of its own.
type vmCell struct {
	nodes                         *testFabric
	guests                        *namespace
	vm                            api.VM
	initialState, operation, text string
}

func (nodes *testFabric) getRackClient(rackID fabric.RackID) *client.Client {
	return client.NewUnix(filepath.Join(nodes.directory, fmt.Sprintf("rack%d.sock", rackID)))
}

func (nodes *testFabric) getVMStatus(name api.VMName) api.VMStatus {
	nodes.t.Helper()
	list, err := api.ListVMs.Call(nodes.t.Context(), nodes.getRackClient(name.Rack), name.GetFilter())
	if err != nil {
		nodes.t.Fatal(err)
	}
	if len(list) == 0 {
		return api.VMStatus{State: stateAbsent}
	}
	return list[0]
}

func (cell *vmCell) describeState() string {
	info, err := client.NewUnix(filepath.Join(cell.nodes.directory, "reflector.sock")).GetAddress(cell.nodes.t.Context(), cell.vm.GetName().GetKey())
	location := fabric.NoRack
	if err == nil && info != nil {
		location = info.Location()
	}
	return fmt.Sprint(cell.nodes.getVMStatus(cell.vm.GetName()).State, " ", uint32(location))
}

func (cell *vmCell) waitForState(phase, expected string) {
	t := cell.nodes.t
	t.Helper()
	var current string
	defer func() {
		if current != expected {
			t.Logf("the last state was %q", current)
		}
	}()
	waitUntil(t, fmt.Sprintf("%s of the %s VM %v is %q %s", cell.operation, cell.initialState, cell.vm.MAC, expected, phase), func() bool {
		current = cell.describeState()
		return current == expected
	})
}

func (cell *vmCell) attachVM(change func(*api.VM)) error {
	vm := cell.vm
	change(&vm)
	_, err := cell.nodes.getRackClient(vm.Rack).AttachVM(cell.nodes.t.Context(), vm)
	return err
}

// attachInOtherRack gives the VM a port in rack 2, whose silent guest never takes the address back.
func (cell *vmCell) attachInOtherRack(sequence fabric.Sequence) error {
	return cell.attachVM(func(vm *api.VM) { vm.Rack, vm.Sequence, vm.TAP = 2, sequence, vm.TAP+"r" })
}

func (cell *vmCell) getDeparture() api.DepartureRequest {
	return api.DepartureRequest{VMName: cell.vm.GetName(), TargetRack: 2}
}

func (cell *vmCell) beginAndAttach() error {
	offer, err := api.BeginMigration.Call(cell.nodes.t.Context(), cell.nodes.getRackClient(1), cell.getDeparture())
	if err == nil {
		_, err = cell.nodes.getRackClient(2).AttachVM(cell.nodes.t.Context(), offer)
	}
	return err
}

func (cell *vmCell) enterInitialState() {
	t := cell.nodes.t
	t.Helper()
	requireStep := func(err error, expected string) {
		t.Helper()
		if err != nil {
			t.Fatalf("set up a %s VM: %v", cell.initialState, err)
		}
		cell.waitForState("beforehand", expected)
	}
	switch cell.initialState {
	case "absent":
		return
	case "inactive":
		requireStep(cell.attachInOtherRack(9), "absent 2")
		requireStep(cell.runOperation(t.Context(), "attach-inactive"), "inactive 2")
		return
	}
	requireStep(cell.runOperation(t.Context(), "attach"), "durable 1")
	switch cell.initialState {
	case "superseded":
		requireStep(cell.attachInOtherRack(11), "superseded 2")
	case "failed":
		requireStep(cell.runOperation(t.Context(), "delete-device"), "failed 1")
	case "departed":
		requireStep(cell.beginAndAttach(), "absent 2")
	}
}

func (cell *vmCell) runOperation(ctx context.Context, operation string) (err error) {
	client, name := cell.nodes.getRackClient(1), cell.vm.GetName()
	switch operation {
	case "attach", "attach-inactive", "attach-migration":
		err = cell.attachVM(func(vm *api.VM) {
			vm.IsInactive, vm.IsMigration = operation == "attach-inactive", operation == "attach-migration"
		})
	case "attach-higher":
		err = cell.attachVM(func(vm *api.VM) { vm.Sequence = 20 })
	case "attach-other":
		err = cell.attachVM(func(vm *api.VM) { vm.Sequence, vm.TAP = 20, vm.TAP+"o" })
	case "activate":
		_, err = api.ActivateVM.Call(ctx, client, name)
	case "prepare":
		_, err = api.PrepareDeparture.Call(ctx, client, cell.getDeparture())
	case "pause":
		_, err = api.PauseVM.Call(ctx, client, name)
	case "detach", "detach-migration":
		_, err = client.DetachVM(ctx, api.DetachRequest{VMName: name, IsMigration: operation == "detach-migration"})
	case "migrate":
		if err = cell.beginAndAttach(); err == nil {
			err = cell.runOperation(ctx, "commit")
		}
	case "migrate-abort":
		if _, err = api.BeginMigration.Call(ctx, client, cell.getDeparture()); err == nil {
			err = cell.runOperation(ctx, "abort")
		}
	case "commit":
		_, err = api.CommitMigration.Call(ctx, client, cell.getDeparture())
	case "abort":
		_, err = api.AbortMigration.Call(ctx, client, cell.getDeparture())
	case "rarp":
		err = cell.guests.sendFrame(cell.vm.TAP, packet.AppendRARP(nil, name.MAC))
	case "other-frame":
		err = cell.guests.sendFrame(cell.vm.TAP, packet.AppendUDP(nil, &packet.UDP{SourceMAC: name.MAC, DestinationMAC: getGuestMAC(1)}))
	case "delete-device":
		err = cell.guests.newCommand("ip link delete " + cell.vm.TAP).Run()
	case "restart":
	default:
		cell.nodes.t.Fatalf("unknown operation %q", operation)
	}
	return err
}

func (space *namespace) sendFrame(device string, frame []byte) error {
	return space.runInside(func() error {
		socket, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			return err
		}
		defer unix.Close(socket)
		request, err := unix.NewIfreq(device)
		if err == nil {
			err = unix.IoctlIfreq(socket, unix.SIOCGIFINDEX, request)
		}
		if err != nil {
			return err
		}
		// The kernel starts the device's queue only some time after the carrier.
		if err := unix.SetsockoptInt(socket, unix.SOL_PACKET, unix.PACKET_QDISC_BYPASS, 1); err != nil {
			return err
		}
		// A device without carrier drops the frame.
		if err := unix.Sendto(socket, frame, 0, &unix.SockaddrLinklayer{Ifindex: int(request.Uint32())}); !errors.Is(err, unix.ENOBUFS) {
			return err
		}
		return nil
	})
}

// newVMCells creates three silent TAP devices for each cell.
func (nodes *testFabric) newVMCells(guests *namespace) (cells []*vmCell) {
	guests.expectSuccess("sysctl net.ipv6.conf.default.disable_ipv6=1")
	rows, commands := strings.Split(strings.TrimSpace(vmStateTable), "\n"), ""
	states := strings.Split(rows[0], "|")
	for _, row := range rows[1:] {
		texts := strings.Split(row, "|")
		for column := 1; column < len(states); column++ {
			index := 2 + len(cells)
			vm := api.VM{Rack: 1, VNI: 100, MAC: getGuestMAC(index), TAP: fmt.Sprint("vm", index), Namespace: "/run/netns/" + guests.name, IsManaged: true, Sequence: 10}
			cells = append(cells, &vmCell{nodes, guests, vm, strings.TrimSpace(states[column]), strings.TrimSpace(texts[0]), strings.TrimSpace(texts[column])})
			for _, suffix := range []string{"", "r", "o"} {
				commands += fmt.Sprintf("tuntap add %s mode tap\nlink set %[1]s mtu %d up\n", vm.TAP+suffix, mtu.DefaultGuestMTU)
			}
		}
	}
	nodes.writeFile("devices.txt", commands)
	guests.expectSuccess("ip -batch " + filepath.Join(nodes.directory, "devices.txt"))
	return cells
}

func TestEveryOperationInEveryVMState(t *testing.T) {
	t.Parallel()
	guests := newNamespace(t)
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	cells := nodes.newVMCells(guests)
	for _, cell := range cells {
		cell.enterInitialState()
		expected, shouldFail := strings.CutPrefix(cell.text, "!")
		if err := cell.runOperation(t.Context(), cell.operation); (err != nil) != shouldFail {
			t.Errorf("%s of a %s VM returned %v, expected %q", cell.operation, cell.initialState, err, cell.text)
		}
		cell.waitForState("afterwards", expected)
	}
	nodes.killNode("rack1")
	nodes.startRack(1)
	nodes.waitForOutput("show status --admin rack1.sock", "\nserving: true")
	for _, cell := range cells {
		cell.waitForState("after a restart", strings.TrimPrefix(cell.text, "!"))
	}
}
