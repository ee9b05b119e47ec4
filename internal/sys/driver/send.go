package driver

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
)

const (
	// A batch is sent at the end of Advance, or once it has this many datagrams or bytes.
	sendBatchSize  = 512
	sendBatchBytes = 60 << 10
	// A batch with many runs is sent later, because each run costs a pass through the kernel: after bytesPerRun for each.
	bytesPerRun = 8 << 10
	// maxSegmentCount is UDP_MAX_SEGMENTS of the oldest kernel that has UDP_SEGMENT.
	maxSegmentCount = 64
	// maxMessageSize is the largest UDP payload over IPv4, which also bounds a coalesced message.
	maxMessageSize = 65507
	lastRunBits    = 8
)

// sendBatch coalesces a series of datagrams of equal size for one destination, and one shorter datagram after
// them, into one message, which passes through the kernel's stack once (UDP segmentation offload). They are
// separate on the wire, and keep their order per destination and flow.
type sendBatch struct {
	payloads  []byte
	datagrams []queuedDatagram
	runs      []run
	// lastRuns holds, by hash of the destination, the index in runs of the latest run. It is not
	// cleared between batches: a stale entry fails the comparison of the destination or is out of range.
	lastRuns [1 << lastRunBits]uint16
	// firstRun is the number of runs[0] in flows, which may be nil. No datagram overtakes one before firstSortedRun.
	firstRun, firstSortedRun uint64
	flows                    *flowIndex
	// isOffloadDisabled is set once the kernel or the network device has refused a coalesced message.
	isOffloadDisabled bool
	messages          []messageHeader
	vectors           []unix.Iovec
}

// queuedDatagram is payloads[start:end].
type queuedDatagram struct {
	start, end uint32
	// next is the index of the following datagram of the run.
	next uint16
}

type run struct {
	options     [2]controlMessage
	address     socketAddress
	destination fabric.Endpoint
	channel     node.Channel
	// size is that of each datagram but the last.
	size uint32
	// maxCount is the count at which the run takes no further datagram.
	first, last, count, maxCount uint16
}

// GetSendBuffer implements node.Network. A payload that outgrows it makes Send enlarge the batch.
func (driver *Driver) GetSendBuffer() []byte {
	return driver.sender.payloads[len(driver.sender.payloads):]
}

// Send implements node.Network.
func (driver *Driver) Send(channel node.Channel, to fabric.Endpoint, payload []byte) {
	driver.SendInFlow(channel, to, payload, 0)
}

// SendInFlow is Send for a datagram that may overtake those of another flow, unless either flow is zero.
func (driver *Driver) SendInFlow(channel node.Channel, to fabric.Endpoint, payload []byte, flow uint64) {
	batch, to := &driver.sender, getChannelEndpoint(to, channel)
	if channel == node.VXLANChannel {
		batch = driver.vxlanSender
	}
	index, start := uint16(len(batch.datagrams)), len(batch.payloads)
	if free := batch.payloads[start:cap(batch.payloads)]; len(payload) <= len(free) && unsafe.SliceData(free) == unsafe.SliceData(payload) {
		batch.payloads = batch.payloads[:start+len(payload)]
	} else {
		batch.payloads = append(batch.payloads, payload...)
	}
	batch.datagrams = append(batch.datagrams, queuedDatagram{start: uint32(start), end: uint32(len(batch.payloads))})

	lastRun, size := &batch.lastRuns[hashDestination(to)], uint32(len(payload))
	runIndex := len(batch.runs)
	if int(*lastRun) < len(batch.runs) && batch.runs[*lastRun].canAppend(channel, to, size) {
		runIndex = int(*lastRun)
	}
	if runIndex = batch.selectRun(channel, to, size, flow, runIndex); runIndex < len(batch.runs) {
		current := &batch.runs[runIndex]
		batch.datagrams[current.last].next, current.last = index, index
		if current.count++; size < current.size {
			current.maxCount = current.count
		}
	} else {
		*lastRun = uint16(len(batch.runs))
		batch.startRun(channel, to, index, size)
	}
	if len(batch.datagrams) == sendBatchSize || len(batch.payloads) >= max(sendBatchBytes, bytesPerRun*len(batch.runs)) {
		driver.flushDatagrams()
	}
}

func (current *run) canAppend(channel node.Channel, to fabric.Endpoint, size uint32) bool {
	return current.destination == to && current.channel == channel && current.count < current.maxCount && size <= current.size && size > 0
}

func (batch *sendBatch) startRun(channel node.Channel, to fabric.Endpoint, index uint16, size uint32) {
	maxCount := uint16(min(maxSegmentCount, maxMessageSize/max(size, 1)))
	if batch.isOffloadDisabled {
		maxCount = 1
	}
	batch.runs = append(batch.runs, run{destination: to, channel: channel, size: size, first: index, last: index, count: 1, maxCount: maxCount})
}

// buildMessages returns one message for each of runs. The messages point into vectors, which has room for every datagram.
func (batch *sendBatch) buildMessages(messages []messageHeader, vectors []unix.Iovec, runs []run) []messageHeader {
	for runIndex := range runs {
		current, firstVector := &runs[runIndex], len(vectors)
		// Adjacent datagrams share a vector.
		datagram := &batch.datagrams[current.first]
		start, end := datagram.start, datagram.end
		for range current.count - 1 {
			if datagram = &batch.datagrams[datagram.next]; datagram.start != end {
				vectors, start = append(vectors, makeVector(batch.payloads[start:end])), datagram.start
			}
			end = datagram.end
		}
		vectors = append(vectors, makeVector(batch.payloads[start:end]))
		current.address = socketAddress{family: unix.AF_INET}
		binary.BigEndian.PutUint16(current.address.port[:], current.destination.Port)
		binary.BigEndian.PutUint32(current.address.address[:], uint32(current.destination.IP))
		message := makeMessageHeader(&current.address, vectors[firstVector:])
		message.attachOptions(current.buildOptions())
		messages = append(messages, message)
	}
	return messages
}

// buildOptions marks liveness per message, because it leaves from the socket that also sends the guests' frames.
func (current *run) buildOptions() []controlMessage {
	count := 0
	if current.channel == node.LivenessChannel {
		binary.NativeEndian.PutUint32(current.options[count].setHeader(unix.IPPROTO_IP, unix.IP_TOS, 4), networkControlTOS)
		count++
	}
	if current.count > 1 {
		binary.NativeEndian.PutUint16(current.options[count].setHeader(unix.SOL_UDP, unix.UDP_SEGMENT, 2), uint16(current.size))
		count++
	}
	return current.options[:count]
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
	batch.vectors = slices.Grow(batch.vectors, len(batch.datagrams))
	batch.messages = batch.buildMessages(batch.messages[:0], batch.vectors, batch.runs)
	lostCount := batch.sendMessages(sockets, batch.messages, batch.runs)
	driver.counters.sendErrors.Add(uint64(lostCount))
	driver.counters.datagramsSent.Add(uint64(len(batch.datagrams) - lostCount))
	batch.reset()
}

func (batch *sendBatch) reset() {
	batch.firstRun += uint64(len(batch.runs))
	batch.payloads, batch.datagrams, batch.runs = batch.payloads[:0], batch.datagrams[:0], batch.runs[:0]
}

// sendMessages sends the message of each of runs, and returns the number of datagrams that the kernel refused.
func (batch *sendBatch) sendMessages(sockets *sendSockets, messages []messageHeader, runs []run) (lostCount int) {
	for len(messages) > 0 {
		count, errno := sockets.sendMessages(messages)
		// An error belongs to the first message.
		switch first := &runs[0]; {
		case errno == 0:
		case errno == unix.EAGAIN:
			// The other messages would try every socket again.
			for index := range runs {
				lostCount += int(runs[index].count)
			}
			return lostCount
		case first.count > 1 && (errno == unix.EIO || errno == unix.EINVAL || errno == unix.EMSGSIZE):
			batch.isOffloadDisabled = true
			singles := batch.splitRun(first)
			count, lostCount = 1, lostCount+batch.sendMessages(sockets, batch.buildMessages(nil, make([]unix.Iovec, 0, len(singles)), singles), singles)
		default:
			count, lostCount = 1, lostCount+int(first.count)
		}
		messages, runs = messages[count:], runs[count:]
	}
	return lostCount
}

// splitRun returns one run for each datagram of coalesced.
func (batch *sendBatch) splitRun(coalesced *run) (singles []run) {
	for index := coalesced.first; len(singles) < int(coalesced.count); index = batch.datagrams[index].next {
		singles = append(singles, run{destination: coalesced.destination, channel: coalesced.channel, first: index, count: 1})
	}
	return singles
}

// hashDestination returns the index of to in lastRuns.
func hashDestination(to fabric.Endpoint) uint32 {
	return (uint32(to.IP)<<16 ^ uint32(to.Port)) * 0x9e3779b1 >> (32 - lastRunBits)
}
