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

// handoverTimeout is how long a device waits for the destination's Open.
const handoverTimeout = 2 * time.Second

func getHandoverAddress(name string) *net.UnixAddr {
	return &net.UnixAddr{Net: "unix", Name: "@evpn-tap-" + name}
}

// HandOver is Close for a device of Open, whose arguments it repeats. It keeps the carrier up for the next Open in
// any process, for at most handoverTimeout.
func (device *Device) HandOver(name, namespacePath string) {
	listener, err := openInNamespace(namespacePath, func() (*net.UnixListener, error) { return net.ListenUnix("unix", getHandoverAddress(name)) })
	if err != nil {
		device.Close()
		return
	}
	// After any error the destination opens the device anew, which must find it closed.
	_ = listener.SetDeadline(time.Now().Add(handoverTimeout))
	go func() {
		connection, err := listener.AcceptUnix()
		if err != nil {
			device.Close()
			listener.Close()
			return
		}
		defer connection.Close()
		defer device.Close()
		if listener.Close(); checkPeerUser(connection) == nil {
			_, _, _ = connection.WriteMsgUnix([]byte{0}, unix.UnixRights(device.Descriptor), nil)
		}
	}()
}

// receiveDescriptor takes the TAP device name from a HandOver in the thread's network namespace.
func receiveDescriptor(name string) (descriptor int, err error) {
	connection, err := net.DialUnix("unix", nil, getHandoverAddress(name))
	if err != nil {
		return 0, err
	}
	defer connection.Close()
	if err := errors.Join(checkPeerUser(connection), connection.SetDeadline(time.Now().Add(handoverTimeout))); err != nil {
		return 0, err
	}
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
	// This fails if the device has been deleted meanwhile.
	if err := unix.IoctlIfreq(descriptors[0], unix.TUNGETIFF, new(unix.Ifreq)); err != nil {
		return 0, errors.Join(err, unix.Close(descriptors[0]))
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
