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

// loadProgram fails without CAP_SYS_ADMIN, because the process could then attach the program, but never find and remove it.
func loadProgram(name string, instructions asm.Instructions) (*ebpf.Program, error) {
	if _, err := ebpf.ProgramGetNextID(0); errors.Is(err, unix.EPERM) {
		return nil, err
	}
	return ebpf.NewProgram(&ebpf.ProgramSpec{Name: name, Type: ebpf.SchedCLS, Instructions: instructions})
}

var loadMarkerProgram = sync.OnceValues(func() (*ebpf.Program, error) {
	return loadProgram(markerProgramName, asm.Instructions{
		asm.Mov.Imm(asm.R2, unix.PACKET_OTHERHOST), asm.FnSkbChangeType.Call(), asm.Mov.Imm(asm.R0, tcxNext), asm.Return(),
	})
})

// visitPrograms calls visit for each program with name that any rack process has attached to the interface with index.
// Like the functions that add and remove one, it runs in the network namespace.
func visitPrograms(index int, name string, visit func(program *ebpf.Program) error) error {
	attached, err := link.QueryPrograms(link.QueryOptions{Target: index, Attach: ebpf.AttachTCXIngress})
	if err != nil {
		return err
	}
	for _, entry := range attached.Programs {
		// A program that cannot be opened has just been detached, unless the process lacks CAP_SYS_ADMIN.
		if program, openErr := ebpf.NewProgramFromID(entry.ID); openErr == nil {
			if info, infoErr := program.Info(); infoErr == nil && info.Name == name {
				err = errors.Join(err, visit(program))
			}
			program.Close()
		}
	}
	return err
}

// addProgram puts the result of load first, unless the interface has a program with name.
func addProgram(index int, name string, load func() (*ebpf.Program, error)) error {
	hasProgram := false
	if err := visitPrograms(index, name, func(*ebpf.Program) error { hasProgram = true; return nil }); err != nil || hasProgram {
		return err
	}
	program, err := load()
	if err != nil {
		return err
	}
	return link.RawAttachProgram(link.RawAttachProgramOptions{Target: index, Program: program, Attach: ebpf.AttachTCXIngress, Anchor: link.Head()})
}

func removePrograms(index int, name string) error {
	return visitPrograms(index, name, func(program *ebpf.Program) error {
		return link.RawDetachProgram(link.RawDetachProgramOptions{Target: index, Program: program, Attach: ebpf.AttachTCXIngress})
	})
}

func removeAllPrograms(index int) error {
	return errors.Join(removePrograms(index, redirectorProgramName), removePrograms(index, fragmentProgramName), removePrograms(index, markerProgramName))
}

// changeInterface calls change in the network namespace, with the index of the device's interface.
func (device *Device) changeInterface(change func(index int) error) error {
	_, err := openInNamespace(device.namespaceReference, func() (struct{}, error) {
		if current, err := readIdentity(device.Identity.Index); err != nil || current != device.Identity {
			return struct{}{}, ErrOtherDevice
		}
		return struct{}{}, change(device.Identity.Index)
	})
	return err
}

// markFrames adds the program once per Open or Reopen.
func (device *Device) markFrames() {
	if !device.redirection.isMarked {
		// It fails only without tcx or CAP_SYS_ADMIN, or if the interface is gone.
		_ = device.changeInterface(func(index int) error { return addProgram(index, markerProgramName, loadMarkerProgram) })
		device.redirection.isMarked = true
	}
}

// returnToHost gives the host the frames of the device's interface.
func (device *Device) returnToHost() {
	_ = device.changeInterface(removeAllPrograms) // It fails as in markFrames.
	device.redirection.remove()
}
