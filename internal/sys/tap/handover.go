package tap

import (
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// An interface loses its carrier when its last descriptor is closed, and keepalived then gives up its addresses. So
// the source of a migration passes its descriptor to the destination. They meet at an abstract Unix socket in the
// device's network namespace, which is the only one that both enter (journal/tap-devices.md).

// HandoverTimeout is how long a device waits for the destination's Open.
const HandoverTimeout = 2 * time.Second

func getHandoverAddress(name string) *net.UnixAddr {
	return &net.UnixAddr{Net: "unix", Name: "@evpn-tap-" + name}
}

// HandOver is Release for a guest that migrates. It keeps the carrier up, and the guest's frames queued, for the
// next Open in any process, for at most HandoverTimeout.
func (device *Device) HandOver() {
	device.prepareLastClose()
	listener, err := openInNamespace(device.location.NamespacePath, func() (*net.UnixListener, error) {
		if err := device.checkIdentity(); err != nil {
			return nil, err
		}
		return net.ListenUnix("unix", getHandoverAddress(device.name))
	})
	if err != nil {
		device.Close()
		return
	}
	// After any error the destination opens the device anew, which must find it closed.
	_ = listener.SetDeadline(time.Now().Add(HandoverTimeout))
	go func() {
		connection, err := listener.AcceptUnix()
		if err != nil {
			device.Close()
			listener.Close()
			return
		}
		defer connection.Close()
		listener.Close()
		device.hasSuccessor = sendDescriptor(connection, device.Descriptor) == nil
		device.Close()
	}()
}

// sendDescriptor waits for the destination's first byte, by which that declares that it reads a virtio_net_hdr.
func sendDescriptor(connection *net.UnixConn, descriptor int) error {
	err := errors.Join(checkPeerUser(connection), connection.SetDeadline(time.Now().Add(HandoverTimeout/2)))
	if err == nil {
		_, err = connection.Read(make([]byte, 1))
	}
	if err == nil {
		_, _, err = connection.WriteMsgUnix([]byte{0}, unix.UnixRights(descriptor), nil)
	}
	return err
}

// receiveDescriptor takes the TAP device name from a HandOver in the thread's network namespace.
func receiveDescriptor(name string) (descriptor int, err error) {
	connection, err := net.DialUnix("unix", nil, getHandoverAddress(name))
	if err != nil {
		return 0, err
	}
	defer connection.Close()
	if err := errors.Join(checkPeerUser(connection), connection.SetDeadline(time.Now().Add(HandoverTimeout))); err != nil {
		return 0, err
	}
	// A failure shows in the read.
	_, _ = connection.Write([]byte{0})
	control := make([]byte, unix.CmsgLen(4))
	_, controlLength, _, _, err := connection.ReadMsgUnix(make([]byte, 1), control)
	if err != nil {
		return 0, err
	}
	messages, err := unix.ParseSocketControlMessage(control[:controlLength])
	if err != nil || len(messages) != 1 {
		return 0, errors.New("the handover has no descriptor")
	}
	descriptors, err := unix.ParseUnixRights(&messages[0])
	if err != nil || len(descriptors) != 1 {
		return 0, errors.New("the handover has no descriptor")
	}
	// This fails if the device has been deleted or renamed meanwhile.
	var request unix.Ifreq
	if err := unix.IoctlIfreq(descriptors[0], unix.TUNGETIFF, &request); err != nil || request.Name() != name {
		return 0, errors.Join(ErrOtherDevice, err, unix.Close(descriptors[0]))
	}
	if request.Uint16()&unix.IFF_VNET_HDR == 0 {
		// An open device cannot gain the header. The source has closed its descriptor when the connection ends.
		_, _ = connection.Read(make([]byte, 1))
		return 0, errors.Join(errors.New("the descriptor has no virtio_net_hdr"), unix.Close(descriptors[0]))
	}
	return descriptors[0], nil
}

// checkPeerUser stands in for the permissions that an abstract socket lacks.
func checkPeerUser(connection *net.UnixConn) error {
	raw, err := connection.SyscallConn()
	if err != nil {
		return err
	}
	var peer *unix.Ucred
	controlErr := raw.Control(func(socket uintptr) { peer, err = unix.GetsockoptUcred(int(socket), unix.SOL_SOCKET, unix.SO_PEERCRED) })
	if err := errors.Join(controlErr, err); err != nil {
		return err
	}
	if int(peer.Uid) != os.Geteuid() {
		return fmt.Errorf("the peer has user ID %d, expected %d", peer.Uid, os.Geteuid())
	}
	return nil
}
