package machine

import (
	"fmt"
	"io"
	"net"
	"os"
	"time"
)

const (
	firstLabPort      = 10240
	portBlockSize     = 64
	searchLockTimeout = 5 * time.Second
	// defaultEphemeralPort is the kernel's default for the start of the ephemeral range.
	defaultEphemeralPort = 32768
)

// PortRange is a range of loopback ports that no other lab takes, even while one of its nodes is
// killed. Each block is reserved by an abstract Unix socket, which ends with this process.
type PortRange struct {
	Base         uint16
	reservations []io.Closer
}

// ReservePorts finds count consecutive free ports. It prefers ports below the ephemeral range, where
// no outgoing connection can take the port of a node that has not started yet.
func ReservePorts(count int) (*PortRange, error) {
	// Concurrent searches would each take the block that the other needs next, to the end of the range.
	// One that is paused only delays the others.
	for deadline := time.Now().Add(searchLockTimeout); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
		if lock, err := net.Listen("unix", "@evpn-lab-port-search"); err == nil {
			defer lock.Close()
			break
		}
	}
	limit := defaultEphemeralPort
	if data, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range"); err == nil {
		_, _ = fmt.Sscan(string(data), &limit)
	}
	if limit < firstLabPort+count {
		limit = 1 << 16
	}
	ports := &PortRange{}
	for block := firstLabPort; block+portBlockSize <= limit; block += portBlockSize {
		reservation, err := reserveBlock(block)
		if err != nil {
			ports.Release()
			continue
		}
		if len(ports.reservations) == 0 {
			ports.Base = uint16(block)
		}
		if ports.reservations = append(ports.reservations, reservation); len(ports.reservations)*portBlockSize >= count {
			return ports, nil
		}
	}
	ports.Release()
	return nil, fmt.Errorf("no %d consecutive free ports on 127.0.0.1 from %d to %d", count, firstLabPort, limit-1)
}

func reserveBlock(firstPort int) (io.Closer, error) {
	reservation, err := net.ListenUnix("unix", &net.UnixAddr{Net: "unix", Name: fmt.Sprint("@evpn-lab-ports-", firstPort)})
	if err != nil {
		return nil, err
	}
	for port := firstPort; port < firstPort+portBlockSize; port++ {
		if err := probePort(port); err != nil {
			reservation.Close()
			return nil, err
		}
	}
	return reservation, nil
}

func probePort(port int) error {
	loopback := net.IPv4(127, 0, 0, 1)
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: loopback, Port: port})
	if err != nil {
		return err
	}
	defer socket.Close()
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: loopback, Port: port})
	if err != nil {
		return err
	}
	return listener.Close()
}

// Release ends the reservation.
func (ports *PortRange) Release() {
	for _, reservation := range ports.reservations {
		reservation.Close()
	}
	ports.reservations = nil
}
