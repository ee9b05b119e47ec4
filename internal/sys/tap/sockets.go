package tap

import (
	"sync"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// namespaceSockets are the netlink sockets that the devices of one network namespace share. The kernel takes
// milliseconds to close one of netfilter, so a socket per device would delay the exit of a process by seconds.
type namespaceSockets struct {
	handle   *netlink.Handle
	firewall *hostFirewall
	monitor  *changeMonitor
	// inode is not reused while the sockets keep the namespace in existence.
	inode          uint64
	referenceCount int
}

var (
	socketsMutex   sync.Mutex
	socketsByInode = map[uint64]*namespaceSockets{}
)

// openHandle returns a socket of the thread's network namespace.
func openHandle() (*netlink.Handle, error) {
	handle, err := netlink.NewHandle(unix.NETLINK_ROUTE)
	if err != nil {
		return nil, err
	}
	if err := handle.SetSocketTimeout(netlinkTimeout); err != nil {
		handle.Close()
		return nil, err
	}
	return handle, nil
}

// acquireSockets runs in the network namespace with inode.
func acquireSockets(inode uint64) (*namespaceSockets, error) {
	socketsMutex.Lock()
	defer socketsMutex.Unlock()
	sockets := socketsByInode[inode]
	if sockets == nil {
		handle, err := openHandle()
		if err != nil {
			return nil, err
		}
		firewall, err := openHostFirewall()
		if err != nil {
			handle.Close()
			firewall.close()
			return nil, err
		}
		monitor, err := openChangeMonitor()
		if err != nil {
			handle.Close()
			firewall.close()
			return nil, err
		}
		sockets = &namespaceSockets{handle: handle, firewall: firewall, monitor: monitor, inode: inode}
		socketsByInode[inode] = sockets
	}
	sockets.referenceCount++
	return sockets, nil
}

func (sockets *namespaceSockets) release() {
	socketsMutex.Lock()
	defer socketsMutex.Unlock()
	sockets.referenceCount--
	if sockets.referenceCount == 0 {
		delete(socketsByInode, sockets.inode)
		sockets.handle.Close()
		sockets.firewall.close()
		sockets.monitor.close()
	}
}
