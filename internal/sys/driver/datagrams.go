package driver

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
)

const (
	receiveBatchSize = 32
	// slotSize holds any UDP payload. It is not a multiple of the page size, so that the first
	// bytes of the slots do not compete for one cache set.
	slotSize = 64<<10 + 64
	// minPrefetchCount is the fewest datagrams whose cache misses are worth overlapping.
	minPrefetchCount = 4
	// maxBatchBytes keeps coalesced messages from moving a whole TCP window through one node at a time, while the
	// others are idle and its acknowledgements wait (journal/tap-offload.md).
	maxBatchBytes = 512 << 10
)

// socketAddress is struct sockaddr_in with the port as big-endian bytes.
type socketAddress struct {
	family  uint16
	port    [2]byte
	address [4]byte
	_       [8]byte
}

// controlMessage holds IP_TOS (32 bits), or the size of the datagrams in a coalesced message:
// UDP_SEGMENT (16 bits) on sending, UDP_GRO (32 bits) on receiving.
type controlMessage struct {
	header unix.Cmsghdr
	value  [8]byte
}

// setHeader returns the value, which has size bytes.
func (option *controlMessage) setHeader(level, name int32, size int) []byte {
	option.header = unix.Cmsghdr{Level: level, Type: name}
	option.header.SetLen(unix.CmsgLen(size))
	return option.value[:size]
}

func makeMessageHeader(address *socketAddress, vectors []unix.Iovec) messageHeader {
	message := messageHeader{header: unix.Msghdr{Name: (*byte)(unsafe.Pointer(address)), Namelen: unix.SizeofSockaddrInet4, Iov: &vectors[0]}}
	message.header.SetIovlen(len(vectors))
	return message
}

func (message *messageHeader) attachOptions(options []controlMessage) {
	if len(options) > 0 {
		message.header.Control = (*byte)(unsafe.Pointer(&options[0]))
		message.header.SetControllen(len(options) * int(unsafe.Sizeof(options[0])))
	}
}

// receiveBatch is the only receive buffer, shared by both channels and all streams. It is mapped
// outside the Go heap, so only the pages that the kernel has written are resident.
type receiveBatch struct {
	memory    []byte
	messages  [receiveBatchSize]messageHeader
	vectors   [receiveBatchSize]unix.Iovec
	addresses [receiveBatchSize]socketAddress
	options   [receiveBatchSize]receiveOptions
	// payloads and senders describe the datagrams that are prefetched and delivered together.
	payloads [maxSegmentCount][]byte
	senders  [maxSegmentCount]fabric.Endpoint
	// arrivals has their times in nanoseconds of the wall clock, or zeros.
	arrivals [maxSegmentCount]int64
	arrival  arrivalClock
	// delay is how long the last of them has waited, if hasArrivalTimes.
	delay           time.Duration
	hasArrivalTimes bool
	bufferUsage     float64
	// meanSize is that of the messages of the last read of the data socket.
	meanSize int
}

func newReceiveBatch() (*receiveBatch, error) {
	memory, err := unix.Mmap(-1, 0, receiveBatchSize*slotSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return nil, fmt.Errorf("map receive buffer: %w", err)
	}
	_ = unix.Madvise(memory, unix.MADV_NOHUGEPAGE) // It fails only if the kernel has no huge pages.
	batch := &receiveBatch{memory: memory}
	for index := range batch.messages {
		batch.vectors[index] = makeVector(batch.getSlot(index))
		batch.messages[index] = makeMessageHeader(&batch.addresses[index], batch.vectors[index:index+1])
		batch.messages[index].attachOptions(batch.options[index][:])
	}
	return batch, nil
}

func (batch *receiveBatch) getSlot(index int) []byte {
	return batch.memory[index*slotSize:][:slotSize:slotSize]
}

func (batch *receiveBatch) release() {
	_ = unix.Munmap(batch.memory) // It fails only for an invalid mapping.
}

// receiveDatagrams reports whether it emptied socket within maxBatches. A message can hold maxSegmentCount datagrams,
// so it also starts no further batch after deadline.
func (driver *Driver) receiveDatagrams(socket int, channel node.Channel, maxBatches int, deadline fabric.Instant) bool {
	batch := driver.receiver
	for index := 0; index < maxBatches && (index == 0 || Now() < deadline); index++ {
		limit := receiveBatchSize
		if socket == driver.dataFD && batch.meanSize > maxBatchBytes/receiveBatchSize {
			limit, maxBatches = maxBatchBytes/batch.meanSize, 0
		}
		count, errno := transferMessages(unix.SYS_RECVMMSG, socket, batch.messages[:limit])
		if errno == unix.EAGAIN {
			return true
		}
		if errno != 0 {
			driver.counters.receiveErrors.Add(1)
			continue
		}
		if socket == driver.dataFD {
			driver.measureBuffer(count == limit)
		}
		if size := driver.splitMessages(channel, count); socket == driver.dataFD {
			batch.meanSize = size / count
		}
		if count < limit {
			return true
		}
		if socket == driver.dataFD {
			driver.enableArrivalTimes()
		}
	}
	return false
}

// splitMessages delivers the datagrams of the first count messages of the receive batch.
func (driver *Driver) splitMessages(channel node.Channel, count int) (totalSize int) {
	batch, now, datagramCount := driver.receiver, Now(), 0
	for index := range count {
		source := &batch.addresses[index]
		from := makeEndpoint(source.address, binary.BigEndian.Uint16(source.port[:]))
		message := &batch.messages[index]
		data := batch.getSlot(index)[:message.length]
		size, messageArrival := batch.options[index].parse(int(message.header.Controllen))
		size, totalSize = cmp.Or(size, len(data)), totalSize+len(data)
		message.attachOptions(batch.options[index][:])
		for isFirst := true; isFirst || len(data) > 0; isFirst = false {
			if datagramCount == len(batch.payloads) {
				driver.deliverDatagrams(now, channel, datagramCount)
				datagramCount = 0
			}
			size, batch.arrivals[datagramCount] = min(size, len(data)), messageArrival
			batch.payloads[datagramCount], batch.senders[datagramCount] = data[:size:size], from
			data, datagramCount = data[size:], datagramCount+1
		}
	}
	driver.deliverDatagrams(now, channel, datagramCount)
	return totalSize
}

func (driver *Driver) deliverDatagrams(now fabric.Instant, channel node.Channel, count int) {
	batch := driver.receiver
	if batch.delay = 0; count > 0 && batch.arrivals[count-1] != 0 {
		wallClock := time.Now().UnixNano()
		batch.delay = time.Duration(wallClock - batch.arrivals[count-1])
		batch.arrival.calibrate(wallClock, Now())
	}
	if count >= minPrefetchCount && driver.Prefetcher != nil {
		driver.Prefetcher.PrefetchDatagrams(now, channel, batch.payloads[:count])
	}
	for index, payload := range batch.payloads[:count] {
		if channel == node.DataChannel {
			batch.arrival.recordArrival(now, batch.arrivals[index])
		}
		driver.machine.HandleDatagram(now, channel, batch.senders[index], payload)
	}
	driver.counters.datagramsReceived.Add(uint64(count))
}
