package tap

import (
	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/link"
	"github.com/vishvananda/netlink"
)

// The CNI plug-in bandwidth follows the attach, and fails if the veth has an ingress qdisc. So with Location.LeavesQdisc a tcx program
// redirects the frames instead. That precedes every tc filter, so the usual redirection replaces it once the veth has one
// (journal/bugs/cni-chain-fails-with-egress-bandwidth.md).

const redirectorProgramName = "evpn_redirect"

// redirectorState is what this process knows of the program on the guest's interface.
type redirectorState uint8

const (
	redirectorUnknown redirectorState = iota
	redirectorAttached
	redirectorAbsent
)

// addRedirector runs in the network namespace. A program of an earlier process may name another device, so it is replaced.
func addRedirector(fromIndex, toIndex int) error {
	program, err := loadProgram(redirectorProgramName, asm.Instructions{
		asm.Mov.Imm(asm.R1, int32(toIndex)), asm.Mov.Imm(asm.R2, 0), asm.FnRedirect.Call(), asm.Return(),
	})
	if err != nil {
		return err
	}
	defer program.Close()
	attach := func(anchor link.Anchor) error {
		return link.RawAttachProgram(link.RawAttachProgramOptions{Target: fromIndex, Program: program, Attach: ebpf.AttachTCXIngress, Anchor: anchor})
	}
	hasPrevious := false
	if err := visitPrograms(fromIndex, redirectorProgramName, func(previous *ebpf.Program) error {
		hasPrevious = true
		return attach(link.ReplaceProgram(previous))
	}); err != nil || hasPrevious {
		return err
	}
	return attach(link.Tail())
}

// redirectGuest redirects the input of guest, the device's interface. firewallErr is that of redirectInput.
func (device *Device) redirectGuest(guest netlink.Link, firewallErr error) error {
	redirection := device.redirection
	if device.location.LeavesQdisc && guest.Type() == "veth" && redirection.redirector != redirectorAbsent {
		own, hasOther, err := listFilters(redirection.handle, redirection.guestIndex)
		if err != nil {
			return err
		}
		// Without tcx or CAP_SYS_ADMIN, the qdisc is needed.
		if len(own) == 0 && !hasOther && (redirection.redirector == redirectorAttached ||
			device.changeInterface(func(index int) error { return addRedirector(index, redirection.ownIndex) }) == nil) {
			redirection.redirector = redirectorAttached
			return joinRedirectedGroup(redirection.handle, guest)
		}
	}
	if err := redirection.redirectInput(guest, redirection.ownIndex, firewallErr, device.dropMulticastFragments); err != nil || redirection.redirector == redirectorAbsent {
		return err
	}
	err := device.changeInterface(func(index int) error { return removePrograms(index, redirectorProgramName) })
	if err != nil && redirection.redirector == redirectorAttached {
		return err
	}
	redirection.redirector = redirectorAbsent
	return nil
}
