// Package tap opens Linux TAP devices.
package tap

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/internal/fabric"
)

// Device is an open TAP device. Its interface has carrier until Close.
type Device struct {
	// Descriptor is non-blocking. Each read or write is one Ethernet frame.
	Descriptor int
	// MAC is zero for a device of OpenInterface.
	MAC fabric.MAC
	MTU int
	// redirection is nil for a device of Open.
	redirection *redirection
}

// Open attaches to the existing TAP device name in the network namespace at namespacePath, or in the
// process's own if that is empty.
func Open(name, namespacePath string) (*Device, error) {
	device, err := openInNamespace(namespacePath, func() (*Device, error) { return openDevice(name) })
	if err != nil {
		return nil, fmt.Errorf("open TAP device %q: %w", name, err)
	}
	return device, nil
}

func openInNamespace[T any](namespacePath string, open func() (T, error)) (opened T, err error) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		if namespacePath != "" {
			// The thread stays locked, so it ends with this goroutine and nothing else runs in the namespace.
			runtime.LockOSThread()
			if err = enterNamespace(namespacePath); err != nil {
				return
			}
		}
		opened, err = open()
	}()
	<-done
	return opened, err
}

func enterNamespace(path string) error {
	namespace, err := os.Open(path)
	if err != nil {
		return err
	}
	defer namespace.Close()
	if err := unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET); err != nil {
		return fmt.Errorf("enter network namespace %s: %w", path, err)
	}
	return nil
}

// readMTU fails if the interface does not exist. TUNSETIFF would create it, and Close delete it.
func readMTU(request *unix.Ifreq) (int, error) {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(socket)
	if err := unix.IoctlIfreq(socket, unix.SIOCGIFMTU, request); err != nil {
		return 0, fmt.Errorf("%w; create it with 'ip tuntap add %s mode tap'", err, request.Name())
	}
	return int(request.Uint32()), nil
}

func openDevice(name string) (*Device, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	mtu, err := readMTU(request)
	if err != nil {
		return nil, err
	}
	var device *Device
	if descriptor, handoverErr := receiveDescriptor(name); handoverErr == nil {
		device, err = newDevice(descriptor, request)
	} else {
		device, err = attachDescriptor(name)
	}
	if err != nil {
		return nil, fmt.Errorf("%w; expected a single-queue TAP device that is not in use. Attach one that a hypervisor opens as 'interface'", err)
	}
	device.MTU = mtu
	return device, nil
}

// attachDescriptor opens the TAP device name. If that does not exist, it does so until Close.
func attachDescriptor(name string) (*Device, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	request.SetUint16(unix.IFF_TAP | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	return newDevice(descriptor, request)
}

// newDevice takes ownership of descriptor, which is attached to the device that request names.
func newDevice(descriptor int, request *unix.Ifreq) (*Device, error) {
	device := &Device{Descriptor: descriptor}
	if err := unix.IoctlIfreq(descriptor, unix.SIOCGIFHWADDR, request); err != nil {
		device.Close()
		return nil, err
	}
	// Ifreq has no accessor for the address, which follows the name and the address family.
	device.MAC = fabric.DecodeMAC(unsafe.Slice((*byte)(unsafe.Pointer(request)), unsafe.Sizeof(*request))[unix.IFNAMSIZ+2:])
	return device, nil
}

// WriteFrame passes frame to the interface. It fails while that is down.
func (device *Device) WriteFrame(frame []byte) error {
	// The call never blocks. unix.Write would wake the runtime's monitor thread (journal/wake-up-cost.md).
	if _, _, errno := unix.RawSyscall(unix.SYS_WRITE, uintptr(device.Descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(frame))), uintptr(len(frame))); errno != 0 {
		return errno
	}
	return nil
}

// Close releases the device, and leaves its interface in place.
func (device *Device) Close() {
	_ = unix.Close(device.Descriptor) // Linux releases the descriptor in every case.
	if device.redirection != nil {
		device.redirection.handle.Close()
	}
}
