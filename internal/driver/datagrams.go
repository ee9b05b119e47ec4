package driver

import (
	"encoding/binary"
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/internal/node"
)

const (
	receiveBatchSize = 32
	// slotSize holds any UDP payload. It is not a multiple of the page size, so that the first
	// bytes of the slots do not compete for one cache set.
	slotSize = 64<<10 + 64
)

// socketAddress is struct sockaddr_in with the port as big-endian bytes.
type socketAddress struct {
	family  uint16
	port    [2]byte
	address [4]byte
	_       [8]byte
}

// segmentOption is the control message that holds the size of the datagrams in a coalesced message:
// UDP_SEGMENT (16 bits) on sending, UDP_GRO (32 bits) on receiving.
type segmentOption struct {
	header unix.Cmsghdr
	value  [8]byte
}

func makeMessageHeader(address *socketAddress, vectors []unix.Iovec) messageHeader {
	message := messageHeader{header: unix.Msghdr{Name: (*byte)(unsafe.Pointer(address)), Namelen: unix.SizeofSockaddrInet4, Iov: &vectors[0]}}
	message.header.SetIovlen(len(vectors))
	return message
}

func (message *messageHeader) attachOption(option *segmentOption) {
	message.header.Control = (*byte)(unsafe.Pointer(option))
	message.header.SetControllen(int(unsafe.Sizeof(*option)))
}

// receiveBatch is the only receive buffer, shared by both channels and all streams. It is mapped
// outside the Go heap, so only the pages that the kernel has written are resident.
type receiveBatch struct {
	memory    []byte
	messages  [receiveBatchSize]messageHeader
	vectors   [receiveBatchSize]unix.Iovec
	addresses [receiveBatchSize]socketAddress
	options   [receiveBatchSize]segmentOption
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
		batch.messages[index].attachOption(&batch.options[index])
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
		now, datagramCount := Now(), 0
		for index := range count {
			source := &batch.addresses[index]
			from := makeEndpoint(source.address, binary.BigEndian.Uint16(source.port[:]))
			message := &batch.messages[index]
			data := batch.getSlot(index)[:message.length]
			size := len(data)
			if message.header.Controllen != 0 {
				size = int(binary.NativeEndian.Uint32(batch.options[index].value[:]))
			}
			message.attachOption(&batch.options[index])
			if size < len(data) && channel == node.DataChannel && driver.Prefetcher != nil {
				driver.Prefetcher.PrefetchDatagrams(data, size)
			}
			for isFirst := true; isFirst || len(data) > 0; isFirst = false {
				size = min(size, len(data))
				driver.machine.HandleDatagram(now, channel, from, data[:size:size])
				data, datagramCount = data[size:], datagramCount+1
			}
		}
		driver.counters.datagramsReceived.Add(uint64(datagramCount))
		if count < receiveBatchSize {
			return true
		}
	}
	return false
}
