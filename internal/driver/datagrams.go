package driver

import (
	"encoding/binary"
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
)

const (
	receiveBatchSize = 32
	// slotSize holds any UDP payload. It is not a multiple of the page size, so that the first
	// bytes of the slots do not compete for one cache set.
	slotSize = 64<<10 + 64

	sendBatchSize = 64
	// sendBatchBytes is the queued size at which a batch is sent before it is full.
	sendBatchBytes = 64 << 10
)

// socketAddress is struct sockaddr_in with the port as big-endian bytes.
type socketAddress struct {
	family  uint16
	port    [2]byte
	address [4]byte
	_       [8]byte
}

func makeMessageHeader(address *socketAddress, vector *unix.Iovec) messageHeader {
	return messageHeader{header: unix.Msghdr{
		Name: (*byte)(unsafe.Pointer(address)), Namelen: unix.SizeofSockaddrInet4, Iov: vector, Iovlen: 1,
	}}
}

// receiveBatch is the only receive buffer, shared by both channels and all streams. It is mapped
// outside the Go heap, so only the pages that the kernel has written are resident.
type receiveBatch struct {
	memory    []byte
	messages  [receiveBatchSize]messageHeader
	vectors   [receiveBatchSize]unix.Iovec
	addresses [receiveBatchSize]socketAddress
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
		batch.messages[index] = makeMessageHeader(&batch.addresses[index], &batch.vectors[index])
	}
	return batch, nil
}

func (batch *receiveBatch) getSlot(index int) []byte {
	return batch.memory[index*slotSize:][:slotSize:slotSize]
}

func (batch *receiveBatch) release() {
	_ = unix.Munmap(batch.memory) // It fails only for an invalid mapping.
}

// receiveDatagrams reports whether it emptied socket within maxBatches.
func (driver *Driver) receiveDatagrams(socket int, channel node.Channel, maxBatches int) bool {
	batch := driver.receiver
	for range maxBatches {
		count, errno := transferMessages(unix.SYS_RECVMMSG, socket, batch.messages[:])
		if errno == unix.EAGAIN {
			return true
		}
		if errno != 0 {
			driver.counters.receiveErrors.Add(1)
			continue
		}
		driver.counters.datagramsReceived.Add(uint64(count))
		now := Now()
		for index := range count {
			source := &batch.addresses[index]
			from := makeEndpoint(source.address, binary.BigEndian.Uint16(source.port[:]))
			driver.machine.HandleDatagram(now, channel, from, batch.getSlot(index)[:batch.messages[index].length])
		}
		if count < receiveBatchSize {
			return true
		}
	}
	return false
}

type sendBatch struct {
	// payloads holds the queued datagrams back to back. If append moves it, the vectors of the
	// earlier datagrams keep the old array alive.
	payloads  []byte
	count     int
	messages  [sendBatchSize]messageHeader
	vectors   [sendBatchSize]unix.Iovec
	addresses [sendBatchSize]socketAddress
}

// Send implements node.Network.
func (driver *Driver) Send(channel node.Channel, to fabric.Endpoint, payload []byte) {
	batch := &driver.sender
	offset := len(batch.payloads)
	batch.payloads = append(batch.payloads, payload...)
	address, vector := &batch.addresses[batch.count], &batch.vectors[batch.count]
	address.family = unix.AF_INET
	binary.BigEndian.PutUint16(address.port[:], getChannelEndpoint(to, channel).Port)
	binary.BigEndian.PutUint32(address.address[:], uint32(to.IP))
	*vector = makeVector(batch.payloads[offset:])
	batch.messages[batch.count] = makeMessageHeader(address, vector)
	if batch.count++; batch.count == sendBatchSize || len(batch.payloads) >= sendBatchBytes {
		driver.flushDatagrams()
	}
}

func (driver *Driver) flushDatagrams() {
	batch := &driver.sender
	for messages := batch.messages[:batch.count]; len(messages) > 0; {
		count, errno := transferMessages(unix.SYS_SENDMMSG, driver.dataFD, messages)
		if errno != 0 {
			// The error belongs to the first datagram, which is dropped.
			driver.counters.sendErrors.Add(1)
			count = 1
		} else {
			driver.counters.datagramsSent.Add(uint64(count))
		}
		messages = messages[count:]
	}
	batch.count, batch.payloads = 0, batch.payloads[:0]
}
