package driver

import (
	"errors"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/api/fabric"
)

// maxSendSockets covers 500 unresolved neighbors with full queues, at the kernel's default buffer sizes.
const maxSendSockets = 256

// sendSockets sends from one local endpoint. The kernel charges a datagram to its socket until it leaves
// the host, which takes 3 s if the neighbor does not answer ARP. A few such neighbors fill a send buffer,
// so a full socket is followed by another one on the same port (journal/isolation.md).
type sendSockets struct {
	local      fabric.Endpoint
	bufferSize int
	// descriptors[0] is the only socket that receives. The driver closes that one.
	descriptors []int
	current     int
}

func newSendSockets(receivingSocket int, local fabric.Endpoint) sendSockets {
	return sendSockets{local: local, bufferSize: datagramBufferSize, descriptors: []int{receivingSocket}}
}

// sendMessages is sendmmsg. It returns EAGAIN only if every socket is full and none can be added.
func (sockets *sendSockets) sendMessages(messages []messageHeader) (count int, errno unix.Errno) {
	for fullCount := 1; ; fullCount++ {
		if count, errno = transferMessages(unix.SYS_SENDMMSG, sockets.descriptors[sockets.current], messages); errno != unix.EAGAIN {
			return count, errno
		}
		switch socketCount := len(sockets.descriptors); {
		case fullCount < socketCount:
			sockets.current = (sockets.current + 1) % socketCount
		case socketCount < maxSendSockets && sockets.addSocket() == nil:
			sockets.current = socketCount
		default:
			return count, errno
		}
	}
}

func (sockets *sendSockets) addSocket() error {
	// The first socket was bound without this option, so a second node on the same endpoint still fails.
	if err := unix.SetsockoptInt(sockets.descriptors[0], unix.SOL_SOCKET, unix.SO_REUSEPORT, 1); err != nil {
		return err
	}
	socket, err := openBoundSocket(unix.SOCK_DGRAM, []socketOption{
		{unix.SOL_SOCKET, unix.SO_REUSEPORT, 1}, {unix.SOL_SOCKET, unix.SO_SNDBUF, sockets.bufferSize},
	}, sockets.local)
	if err != nil {
		return err
	}
	// This program gives every arrival to the socket with index 0 in the port's group.
	selectFirst := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	if err := unix.SetsockoptSockFprog(socket, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &selectFirst); err != nil {
		return errors.Join(err, unix.Close(socket))
	}
	sockets.descriptors = append(sockets.descriptors, socket)
	return nil
}

func (sockets *sendSockets) closeAdded() {
	for index, socket := range sockets.descriptors {
		if index > 0 {
			closeDescriptor(socket)
		}
	}
}
