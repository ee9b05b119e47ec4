package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand"
	"os"
	"strconv"
	"syscall"
	"time"
	"unsafe"
)

// openTUN gives node its only network interface. The harness routes every IP packet between the nodes.
func openTUN(tasks namespace, node int) (device *os.File) {
	tasks.runTask(func() {
		descriptor := requireValue(syscall.Open("/dev/net/tun", syscall.O_RDWR|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0))
		request := [40]byte{'t', 'u', 'n', '0'}
		binary.NativeEndian.PutUint16(request[16:], syscall.IFF_TUN|syscall.IFF_NO_PI)
		if _, _, errno := syscall.Syscall(syscall.SYS_IOCTL, uintptr(descriptor), syscall.TUNSETIFF, uintptr(unsafe.Pointer(&request))); errno != 0 {
			requireSuccess(errno)
		}
		device = os.NewFile(uintptr(descriptor), "tun0")
	})
	tasks.runIPCommands(fmt.Sprintf("address add %s/24 dev tun0\nlink set tun0 txqueuelen 20000 up\n", formatNodeIP(node)))
	return device
}

type delayedPacket struct {
	due  time.Duration
	data []byte
}

// routePackets forwards, delays or drops the packets that node from sends.
func (run *harness) routePackets(from int) {
	var queues [nodeCount]chan delayedPacket
	var isBFDUp [nodeCount]bool
	burst := Burst{0, from, map[string]int{}}
	for buffer := make([]byte, 65536); ; {
		packet := buffer[:requireValue(run.devices[from].Read(buffer))]
		to, now := int(packet[19])-1, getElapsed()
		if packet[0] != 0x45 || to < 0 || to >= nodeCount {
			continue
		}
		run.countPacket(&burst, now, packet)
		delay, jitter, loss := run.getImpairment(from, to, packet)
		isDropped := rand.Float64() < loss
		if isUDP := packet[9] == syscall.IPPROTO_UDP && len(packet) >= 48; run.record.Options.HasSealing {
			run.inspectSealedPacket(from, to, packet, isDropped)
		} else if isUDP && binary.BigEndian.Uint16(packet[22:]) == dataPort {
			run.recordDatagram(Hop{At: now, From: from, To: to, IsDropped: isDropped}, packet[28:])
		} else if isUDP && binary.BigEndian.Uint16(packet[22:]) == bfdPort && packet[28]>>5 == 1 {
			wasUp := isBFDUp[to]
			if isBFDUp[to] = packet[29]>>6 == 3; wasUp && !isBFDUp[to] {
				appendLocked(run, &run.record.Detections, Detection{now, from, to})
			}
		}
		switch {
		case isDropped:
		case jitter > 0:
			data := bytes.Clone(packet)
			time.AfterFunc(delay+time.Duration(rand.Int63n(int64(jitter))), func() { requireValue(run.devices[to].Write(data)) })
		case delay == 0:
			requireValue(run.devices[to].Write(packet))
		default:
			if queues[to] == nil {
				queues[to] = make(chan delayedPacket, 16384)
				go writeDelayedPackets(queues[to], run.devices[to])
			}
			queues[to] <- delayedPacket{now + delay, bytes.Clone(packet)}
		}
	}
}

func (run *harness) countPacket(burst *Burst, now time.Duration, packet []byte) {
	if start := now.Truncate(100 * time.Millisecond); start > burst.At {
		if burst.Counts["all"] > 500 {
			appendLocked(run, &run.record.Bursts, *burst)
		}
		burst.At, burst.Counts = start, map[string]int{}
	}
	if burst.Counts["all"]++; !run.record.Options.HasSealing && packet[9] == syscall.IPPROTO_UDP && binary.BigEndian.Uint16(packet[22:]) == dataPort {
		burst.Counts[strconv.FormatUint(uint64(packet[38]), 16)]++
	}
}

func writeDelayedPackets(queue chan delayedPacket, device *os.File) {
	for packet := range queue {
		sleepUntil(packet.due)
		requireValue(device.Write(packet.data))
	}
}

func (run *harness) getImpairment(from, to int, packet []byte) (delay, jitter time.Duration, loss float64) {
	if from%siteCount != to%siteCount {
		delay = run.record.Options.SiteRoundTrip / 2
	}
	for _, fault := range *run.activeFaults.Load() {
		if fault.affectsPacket(from, to, packet) {
			delay, jitter, loss = max(delay, fault.Delay), max(jitter, fault.Jitter), max(loss, fault.Loss)
		}
	}
	return delay, jitter, loss
}

// recordDatagram decodes the Geneve datagrams of docs/protocol.md, section "Data plane".
func (run *harness) recordDatagram(hop Hop, datagram []byte) {
	const linkFrame, unicast, broadcast, verdicts, verdictSize = 0x81, 0x82, 0x83, 0x88, 26
	kind, headerSize := datagram[10], 8+4*int(datagram[0]&0x3f)
	if version := datagram[12]; version != 2 {
		requireSuccess(fmt.Errorf("datagram of node %d has format version %d, expected 2", hop.From, version))
	}
	fields, payload := datagram[16:headerSize], datagram[headerSize:]
	for ; kind == verdicts && !hop.IsDropped && len(payload) >= verdictSize; payload = payload[verdictSize:] {
		if vm, isKnown := run.vmIndexes[[2]int{decodeUint24(payload[1:]), decodeUint24(payload[7:])}]; isKnown && payload[0]&1 != 0 {
			appendLocked(run, &run.record.Acknowledgements, Acknowledgement{hop.At, vm, binary.BigEndian.Uint64(payload[10:])})
		}
	}
	if hop.Frame, hop.VNI = decodeFrameID(payload), decodeUint24(datagram[4:]); kind < linkFrame || kind > broadcast || hop.Frame < 0 {
		return
	}
	switch kind {
	case unicast:
		fields = fields[:24]
	case linkFrame:
		fields = nil
	}
	for offset := 20; offset < len(fields); offset += 4 {
		hop.Racks |= makeSet(decodeUint24(fields[offset+1:]))
	}
	appendLocked(run, &run.record.Hops, hop)
}
