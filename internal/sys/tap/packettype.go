package tap

import (
	"errors"
	"sync"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"
)

// A reload of the host's firewall deletes the rules of hostFirewall, and no process may be there to repair them. So a tcx program
// marks each frame of a guest as PACKET_OTHERHOST, which IPv4, IPv6 and ARP discard. It precedes every tc filter, changes no verdict,
// and stays with the interface. A kernel before 6.6 has no tcx, and then only the rules apply (journal/fail-closed-interfaces.md).

const (
	markerProgramName = "evpn_other_host"
	// tcxNext is TCX_NEXT.
	tcxNext = -1
)

// loadMarkerProgram fails without CAP_SYS_ADMIN, because the process could then attach the program, but never find and remove it.
var loadMarkerProgram = sync.OnceValues(func() (*ebpf.Program, error) {
	if _, err := ebpf.ProgramGetNextID(0); errors.Is(err, unix.EPERM) {
		return nil, err
	}
	return ebpf.NewProgram(&ebpf.ProgramSpec{Name: markerProgramName, Type: ebpf.SchedCLS, Instructions: asm.Instructions{
		asm.Mov.Imm(asm.R2, unix.PACKET_OTHERHOST), asm.FnSkbChangeType.Call(), asm.Mov.Imm(asm.R0, tcxNext), asm.Return(),
	}})
})

// visitMarkers calls visit for each program that any rack process has attached to the interface with index.
// Like addMarker and removeMarkers, it runs in the network namespace.
func visitMarkers(index int, visit func(program *ebpf.Program) error) error {
	attached, err := link.QueryPrograms(link.QueryOptions{Target: index, Attach: ebpf.AttachTCXIngress})
	if err != nil {
		return err
	}
	for _, entry := range attached.Programs {
		// A program that cannot be opened has just been detached, unless the process lacks CAP_SYS_ADMIN.
		if program, openErr := ebpf.NewProgramFromID(entry.ID); openErr == nil {
			if info, infoErr := program.Info(); infoErr == nil && info.Name == markerProgramName {
				err = errors.Join(err, visit(program))
			}
			program.Close()
		}
	}
	return err
}

func addMarker(index int) error {
	hasMarker := false
	if err := visitMarkers(index, func(*ebpf.Program) error { hasMarker = true; return nil }); err != nil || hasMarker {
		return err
	}
	program, err := loadMarkerProgram()
	if err != nil {
		return err
	}
	return link.RawAttachProgram(link.RawAttachProgramOptions{Target: index, Program: program, Attach: ebpf.AttachTCXIngress, Anchor: link.Head()})
}

func removeMarkers(index int) error {
	return visitMarkers(index, func(program *ebpf.Program) error {
		return link.RawDetachProgram(link.RawDetachProgramOptions{Target: index, Program: program, Attach: ebpf.AttachTCXIngress})
	})
}

// changeMarker calls addMarker or removeMarkers for the device's interface. That fails only without tcx or CAP_SYS_ADMIN, or if the interface is gone.
func (device *Device) changeMarker(change func(index int) error) {
	_, _ = openInNamespace(device.namespaceReference, func() (struct{}, error) {
		if current, err := readIdentity(device.Identity.Index); err != nil || current != device.Identity {
			return struct{}{}, ErrOtherDevice
		}
		return struct{}{}, change(device.Identity.Index)
	})
}

// markFrames adds the program once per Open or Reopen.
func (device *Device) markFrames() {
	if !device.redirection.isMarked {
		device.changeMarker(addMarker)
		device.redirection.isMarked = true
	}
}

// returnToHost gives the host the frames of the device's interface.
func (device *Device) returnToHost() {
	device.changeMarker(removeMarkers)
	device.redirection.remove()
}
