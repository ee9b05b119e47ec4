package driver

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
)

const (
	// A batch is sent at the end of Advance, or once it has this many datagrams or bytes.
	sendBatchSize  = 512
	sendBatchBytes = 60 << 10
	// maxSegmentCount is UDP_MAX_SEGMENTS of the oldest kernel that has UDP_SEGMENT.
	maxSegmentCount = 64
	// maxMessageSize is the largest UDP payload over IPv4, which also bounds a coalesced message.
	maxMessageSize = 65507
	lastRunBits    = 8
)

// sendBatch coalesces the datagrams of equal size for one destination into one message, which passes
// through the kernel's stack once (UDP segmentation offload). They are separate on the wire, and keep
// their order per destination.
type sendBatch struct {
	payloads  []byte
	datagrams []queuedDatagram
	runs      []run
	// lastRuns holds, by hash of the destination, the index in runs of the latest run. It is not
	// cleared between batches: a stale entry fails the comparison of the destination or is out of range.
	lastRuns [1 << lastRunBits]uint16
	// isOffloadDisabled is set once the kernel or the network device has refused a coalesced message.
	isOffloadDisabled bool
	messages          []messageHeader
	vectors           []unix.Iovec
}

type queuedDatagram struct {
	offset uint32
	// next is the index of the following datagram of the run.
	next uint16
}

type run struct {
	option             segmentOption
	address            socketAddress
	size               uint32
	first, last, count uint16
}

// Send implements node.Network.
func (driver *Driver) Send(channel node.Channel, to fabric.Endpoint, payload []byte) {
	batch, to := &driver.sender, getChannelEndpoint(to, channel)
	if channel == node.VXLANChannel {
		batch = driver.vxlanSender
	}
	address := socketAddress{family: unix.AF_INET}
	binary.BigEndian.PutUint16(address.port[:], to.Port)
	binary.BigEndian.PutUint32(address.address[:], uint32(to.IP))
	index := uint16(len(batch.datagrams))
	batch.datagrams = append(batch.datagrams, queuedDatagram{offset: uint32(len(batch.payloads))})
	batch.payloads = append(batch.payloads, payload...)

	lastRun := &batch.lastRuns[(uint32(to.IP)<<16^uint32(to.Port))*0x9e3779b1>>(32-lastRunBits)]
	if int(*lastRun) < len(batch.runs) && batch.canExtend(&batch.runs[*lastRun], address, len(payload)) {
		current := &batch.runs[*lastRun]
		batch.datagrams[current.last].next, current.last = index, index
		current.count++
	} else {
		*lastRun = uint16(len(batch.runs))
		batch.runs = append(batch.runs, run{address: address, size: uint32(len(payload)), first: index, last: index, count: 1})
	}
	if len(batch.datagrams) == sendBatchSize || len(batch.payloads) >= sendBatchBytes {
		driver.flushDatagrams()
	}
}

func (batch *sendBatch) canExtend(current *run, address socketAddress, size int) bool {
	return current.address == address && int(current.size) == size && current.count < maxSegmentCount &&
		size > 0 && size*int(current.count+1) <= maxMessageSize && !batch.isOffloadDisabled
}

func (batch *sendBatch) buildMessages() {
	// The messages point into vectors, so it must not move.
	batch.vectors, batch.messages = slices.Grow(batch.vectors[:0], len(batch.datagrams)), batch.messages[:0]
	for runIndex := range batch.runs {
		current, start := &batch.runs[runIndex], len(batch.vectors)
		for index, count := current.first, current.count; count > 0; index, count = batch.datagrams[index].next, count-1 {
			batch.vectors = append(batch.vectors, makeVector(batch.payloads[batch.datagrams[index].offset:][:current.size]))
		}
		message := makeMessageHeader(&current.address, batch.vectors[start:])
		if current.count > 1 {
			current.option.header = unix.Cmsghdr{Level: unix.SOL_UDP, Type: unix.UDP_SEGMENT}
			current.option.header.SetLen(unix.CmsgLen(2))
			binary.NativeEndian.PutUint16(current.option.value[:], uint16(current.size))
			message.attachOption(&current.option)
		}
		batch.messages = append(batch.messages, message)
	}
}

func (driver *Driver) flushDatagrams() {
	if driver.flushBatch(&driver.sender, &driver.dataSockets); driver.vxlanSender != nil {
		driver.flushBatch(driver.vxlanSender, &driver.vxlanSockets)
	}
}

func (driver *Driver) flushBatch(batch *sendBatch, sockets *sendSockets) {
	if len(batch.runs) == 0 {
		return
	}
	batch.buildMessages()
	lostCount := batch.sendMessages(sockets, batch.messages)
	driver.counters.sendErrors.Add(uint64(lostCount))
	driver.counters.datagramsSent.Add(uint64(len(batch.datagrams) - lostCount))
	batch.payloads, batch.datagrams, batch.runs = batch.payloads[:0], batch.datagrams[:0], batch.runs[:0]
}

// sendMessages returns the number of datagrams that the kernel refused.
func (batch *sendBatch) sendMessages(sockets *sendSockets, messages []messageHeader) (lostCount int) {
	for len(messages) > 0 {
		count, errno := sockets.sendMessages(messages)
		// An error belongs to the first message.
		switch first := &messages[0]; {
		case errno == 0:
		case errno == unix.EAGAIN:
			// The other messages would try every socket again.
			for index := range messages {
				lostCount += int(messages[index].header.Iovlen)
			}
			return lostCount
		case first.header.Iovlen > 1 && (errno == unix.EIO || errno == unix.EINVAL || errno == unix.EMSGSIZE):
			batch.isOffloadDisabled = true
			count, lostCount = 1, lostCount+batch.sendMessages(sockets, splitMessage(first))
		default:
			count, lostCount = 1, lostCount+int(first.header.Iovlen)
		}
		messages = messages[count:]
	}
	return lostCount
}

// splitMessage returns one message for each datagram of a coalesced one.
func splitMessage(coalesced *messageHeader) (messages []messageHeader) {
	address := (*socketAddress)(unsafe.Pointer(coalesced.header.Name))
	for vectors := range slices.Chunk(unsafe.Slice(coalesced.header.Iov, coalesced.header.Iovlen), 1) {
		messages = append(messages, makeMessageHeader(address, vectors))
	}
	return messages
}
