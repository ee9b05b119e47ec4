package daemon

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/driver"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/rack"
	"bilvane.example/evpn/internal/tap"
)

// interfaceCheckInterval is how soon the deletion of a hypervisor's interface is noticed.
const interfaceCheckInterval = time.Second

// attachment is a VM that the API has attached.
type attachment struct {
	request admin.VM
	// device is nil for an emulated VM, and for one whose device could not be opened after a restart.
	device *tap.Device
	// failure is why the device has failed, or "". The loop owns it.
	failure string
}

func (attached *attachment) getDeviceName() string {
	return cmp.Or(attached.request.TAP, attached.request.Interface)
}

// openDevice also completes the request with the device's MAC.
func (attached *attachment) openDevice() (err error) {
	switch vm := &attached.request; {
	case vm.Interface != "":
		attached.device, err = tap.OpenInterface(vm.Interface, vm.Namespace)
	case vm.TAP != "":
		if attached.device, err = tap.Open(vm.TAP, vm.Namespace); err == nil {
			vm.MAC = cmp.Or(vm.MAC, attached.device.MAC)
		}
	}
	return err
}

// releaseDevice needs an attachment that the loop does not use.
func (attached *attachment) releaseDevice() {
	if attached.device != nil {
		attached.device.RemoveRedirection()
		attached.device.Close()
		attached.device = nil
	}
}

// handOverDevice is releaseDevice for a VM that migrates.
func (attached *attachment) handOverDevice() {
	if attached.device != nil && attached.request.TAP != "" {
		attached.device.HandOver(attached.request.TAP, attached.request.Namespace)
		attached.device = nil
	}
	attached.releaseDevice()
}

// hostVM runs on the loop, or before it.
func (service *vmService) hostVM(now fabric.Instant, added *attachment, arrival rack.Arrival) error {
	name, sockets := added.request.GetName(), service.process.driver
	if added.getDeviceName() != "" {
		// A VM without its device is failed before any frame is written.
		arrival.Port = added.device
	}
	if added.device != nil {
		if err := service.host.CheckPortMTU(added.getDeviceName(), added.device.MTU); err != nil {
			return err
		}
		if err := sockets.WatchDevice(added.device.Descriptor, driver.DeviceReader{
			HandleFrame: func(now, sentAfter fabric.Instant, frame []byte) {
				service.host.HandlePortFrame(now, sentAfter, name.Rack, name.GetKey(), frame)
			},
			HandleError: func(err error) { service.failVM(added, err) },
		}); err != nil {
			return err
		}
	}
	if err := service.host.AddVM(now, name.Rack, arrival); err != nil {
		if added.device != nil {
			sockets.UnwatchDevice(added.device.Descriptor)
		}
		return err
	}
	service.attachments[name] = added
	return nil
}

// forgetAttachment runs on the loop.
func (service *vmService) forgetAttachment(name admin.VMName) {
	if removed := service.attachments[name]; removed != nil && removed.device != nil {
		service.process.driver.UnwatchDevice(removed.device.Descriptor)
	}
	delete(service.attachments, name)
}

// failVM runs on the loop, or before it.
func (service *vmService) failVM(failed *attachment, cause error) {
	name := failed.request.GetName()
	if failed.failure != "" || service.attachments[name] != failed {
		return
	}
	failed.failure = cause.Error()
	service.host.FailVM(name.Rack, name.GetKey())
	service.process.environment.Logger.Warn("TAP device failed; detach its VM, or attach it again",
		"tap", failed.getDeviceName(), "rack", name.Rack, "vni", name.VNI, "mac", name.MAC, "error", cause)
}

func (service *vmService) watchInterfaces(ctx context.Context) {
	ticker := time.NewTicker(interfaceCheckInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		service.mutex.Lock()
		watched := slices.DeleteFunc(slices.Collect(maps.Values(service.attachments)), func(attached *attachment) bool {
			return attached.device == nil || attached.request.Interface == ""
		})
		service.mutex.Unlock()
		for _, attached := range watched {
			service.checkInterface(attached)
		}
	}
}

func (service *vmService) checkInterface(attached *attachment) {
	service.mutex.Lock()
	defer service.mutex.Unlock()
	if service.attachments[attached.request.GetName()] != attached {
		return
	}
	if cause := attached.device.CheckInterface(); cause != nil {
		// It fails only while the process stops.
		_ = service.process.driver.Do(func(fabric.Instant) { service.failVM(attached, cause) })
	}
}
