package tap

import (
	"encoding/binary"
	"sync"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"
)

// A macvlan reassembles IPv4 multicast in queues that all interfaces of the host share, so it could join the fragments of two tenants.
// A tcx program drops them first (journal/bugs/reassembly-joins-fragments-of-two-tenants.md).

const (
	fragmentProgramName = "evpn_fragments"
	// tcxDrop is TCX_DROP, and protocolOffset that of __sk_buff.protocol.
	tcxDrop, protocolOffset = 2, 16
	// The program copies the first copiedSize bytes of a frame to stackOffset. They end with the flags and the offset of a fragment.
	copiedSize, stackOffset, fragmentMask = 22, -24, 0x3fff
)

// convertToNetworkOrder returns the result of loading value from a packet.
func convertToNetworkOrder(value uint16) int32 {
	return int32(binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, value)))
}

var loadFragmentProgram = sync.OnceValues(func() (*ebpf.Program, error) {
	return loadProgram(fragmentProgramName, asm.Instructions{
		asm.LoadMem(asm.R2, asm.R1, protocolOffset, asm.Word), asm.JNE.Imm(asm.R2, convertToNetworkOrder(unix.ETH_P_IP), "next"),
		asm.Mov.Imm(asm.R2, 0), asm.Mov.Reg(asm.R3, asm.RFP), asm.Add.Imm(asm.R3, stackOffset), asm.Mov.Imm(asm.R4, copiedSize),
		asm.FnSkbLoadBytes.Call(), asm.JNE.Imm(asm.R0, 0, "next"),
		asm.LoadMem(asm.R2, asm.RFP, stackOffset, asm.Byte), asm.And.Imm(asm.R2, 1), asm.JEq.Imm(asm.R2, 0, "next"),
		asm.LoadMem(asm.R2, asm.RFP, stackOffset+copiedSize-2, asm.Half), asm.And.Imm(asm.R2, convertToNetworkOrder(fragmentMask)), asm.JEq.Imm(asm.R2, 0, "next"),
		asm.Mov.Imm(asm.R0, tcxDrop), asm.Return(),
		asm.Mov.Imm(asm.R0, tcxNext).WithSymbol("next"), asm.Return(),
	})
})

// dropMulticastFragments adds the program once per Open or Reopen. It precedes the macvlan of the device's interface.
func (device *Device) dropMulticastFragments() {
	if !device.redirection.dropsFragments {
		// It fails as in markFrames.
		_ = device.changeInterface(func(index int) error { return addProgram(index, fragmentProgramName, loadFragmentProgram) })
		device.redirection.dropsFragments = true
	}
}
