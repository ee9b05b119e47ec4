package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	testEtherType, arpEtherType = "\x88\xb6", "\x08\x06"
	tickInterval                = 10 * time.Millisecond
	// A unicast flow sends every 40 ms, and a broadcast flow every 200 ms.
	unicastTickCount, broadcastTickCount = 4, 20
)

// guests holds the TAP devices of all guest VMs, and one packet socket for them.
type guests struct {
	namespacePath    string
	socket           int
	interfaceIndexes map[guestDevice]int
	devices          map[int]guestDevice // by interface index
	runningDevices   []atomic.Int32      // by VM index; negative while the guest is stopped
}

// guestDevice is one of a VM's TAP devices. Only a migrant has the number 1.
type guestDevice struct{ vm, number int }

func (device guestDevice) getName() string { return fmt.Sprintf("tap%d-%d", device.vm, device.number) }

func createGuests(vms []VM) *guests {
	const allProtocols, packetQdiscBypass = 0x0300, 20
	tasks := createNamespace()
	created := &guests{interfaceIndexes: map[guestDevice]int{}, devices: map[int]guestDevice{}, runningDevices: make([]atomic.Int32, len(vms))}
	for index, vm := range vms {
		for number := range map[Role]int{roleGuest: 1, roleMigrant: 2}[vm.Role] {
			device := guestDevice{index, number}
			tasks.runIPCommands(fmt.Sprintf("tuntap add %s mode tap\nlink set %[1]s address %s mtu 1390 up\n", device.getName(), makeMAC(vm.Number)))
			tasks.runTask(func() {
				link := requireValue(net.InterfaceByName(device.getName()))
				created.interfaceIndexes[device], created.devices[link.Index] = link.Index, device
			})
		}
	}
	tasks.runTask(func() {
		created.namespacePath = fmt.Sprintf("/proc/%d/task/%d/ns/net", os.Getpid(), syscall.Gettid())
		created.socket = requireValue(syscall.Socket(syscall.AF_PACKET, syscall.SOCK_RAW|syscall.SOCK_CLOEXEC, allProtocols))
		requireSuccess(syscall.SetsockoptInt(created.socket, syscall.SOL_PACKET, packetQdiscBypass, 1))
		requireSuccess(syscall.SetsockoptInt(created.socket, syscall.SOL_SOCKET, syscall.SO_RCVBUFFORCE, 32<<20))
	})
	return created
}

// writeFrame drops the frame if device has no carrier, because its rack process is stopped.
func (devices *guests) writeFrame(device guestDevice, parts ...[]byte) {
	frame := slices.Concat(parts...)
	frame = append(frame, make([]byte, max(0, 60-len(frame)))...)
	if err := syscall.Sendto(devices.socket, frame, 0, &syscall.SockaddrLinklayer{Ifindex: devices.interfaceIndexes[device]}); err != syscall.ENOBUFS {
		requireSuccess(err)
	}
}

// decodeFrameID returns -1 unless frame is a test frame.
func decodeFrameID(frame []byte) int {
	if len(frame) < 18 || string(frame[12:14]) != testEtherType {
		return -1
	}
	return int(binary.BigEndian.Uint32(frame[14:]))
}

// receiveFrames records the test frames that reach a guest, and answers ARP requests for its IP.
func (run *harness) receiveFrames() {
	for frame := make([]byte, 2048); ; {
		length, source, err := syscall.Recvfrom(run.guests.socket, frame, 0)
		if err != nil {
			continue
		}
		device := run.guests.devices[source.(*syscall.SockaddrLinklayer).Ifindex]
		vm, isRunning := device.vm, int(run.guests.runningDevices[device.vm].Load()) == device.number
		mac, ip := makeMAC(run.record.VMs[vm].Number), makeIP(run.record.VMs[vm].Number)
		if id := decodeFrameID(frame[:length]); id >= 0 {
			appendLocked(run, &run.record.Receipts, Receipt{id, vm, device.number, !isRunning, getElapsed()})
		} else if isRunning && string(frame[12:14]) == arpEtherType && frame[21] == 1 && bytes.Equal(frame[38:42], ip) {
			run.guests.writeFrame(device, frame[22:28], mac, frame[12:20], []byte{0, 2}, mac, ip, frame[22:32])
		}
		run.recordPacket(device, frame[:length])
	}
}

// sendTraffic sends the flows, 300 frames/s to random mobile VMs and 100 frames/s to each migrant, until record.End.
func (run *harness) sendTraffic(random *rand.Rand) {
	record := run.record
	sendFrame := func(flow, source, target int, destination []byte) {
		id := binary.BigEndian.AppendUint32(nil, uint32(len(record.Frames)))
		record.Frames = append(record.Frames, Frame{getElapsed(), flow, source, target})
		run.guests.writeFrame(guestDevice{source, 0}, destination, makeMAC(record.VMs[source].Number), []byte(testEtherType), id, []byte(frameMarker))
	}
	for tick, ticker := 0, time.NewTicker(tickInterval); getElapsed() < record.End; tick++ {
		for index, flow := range record.Flows {
			if flow.IsBroadcast && (tick+index)%broadcastTickCount == 0 {
				sendFrame(index, flow.Source, -1, bytes.Repeat([]byte{0xff}, 6))
			} else if !flow.IsBroadcast && (tick+index)%unicastTickCount == 0 {
				sendFrame(index, flow.Source, -1, makeMAC(flow.Number))
			}
		}
		for sentCount := 0; sentCount < 3; {
			source, target := drawValue(random, record.Flows...).Source, random.Intn(len(record.VMs))
			if vm := &record.VMs[target]; vm.Role == roleMobile && vm.VNI == record.VMs[source].VNI {
				sendFrame(-1, source, target, makeMAC(vm.Number))
				sentCount++
			}
		}
		for target := range record.VMs {
			for vm := &record.VMs[target]; vm.Role == roleMigrant && !vm.sendsPackets(); {
				if source := drawValue(random, record.Flows...).Source; record.VMs[source].VNI == vm.VNI {
					sendFrame(-1, source, target, makeMAC(vm.Number))
					break
				}
			}
		}
		<-ticker.C
	}
}
