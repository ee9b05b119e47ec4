package daemon

import (
	"context"
	"errors"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/driver"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/rack"
	"bilvane.example/evpn/internal/tap"
)

// vmService attaches VMs and their TAP devices to the racks of a process. The loop owns devices.
type vmService struct {
	process *process
	host    *rack.Host
	devices map[vmLocation]vmDevice
}

type vmLocation struct {
	rack fabric.RackID
	key  fabric.Key
}

type vmDevice struct {
	*tap.Device
	name, namespace string
}

func (process *process) handleVMs(host *rack.Host) *vmService {
	service := &vmService{process: process, host: host, devices: map[vmLocation]vmDevice{}}
	admin.AttachVM.Handle(process.admin, func(_ context.Context, vm admin.VM) (admin.VM, error) { return service.attachVM(vm) })
	admin.DetachVM.Handle(process.admin, func(_ context.Context, request admin.DetachRequest) (admin.VM, error) {
		var device *tap.Device
		vm, err := callOnLoop(process, func(now fabric.Instant) (vm admin.VM, err error) {
			vm, device, err = service.removeVM(now, request)
			return vm, err
		})
		// Opening and closing take a kernel-wide lock, so neither runs on the loop.
		if device != nil {
			device.Close()
		}
		return vm, err
	})
	return service
}

func (service *vmService) attachVM(vm admin.VM) (_ admin.VM, err error) {
	var device *tap.Device
	switch {
	case vm.Sequence != 0 && !vm.IsManaged:
		return vm, errors.New("sequence applies only to a managed VM")
	case vm.TAP != "":
		if device, err = tap.Open(vm.TAP, vm.Namespace); err != nil {
			return vm, err
		}
		defer func() {
			if err != nil {
				device.Close()
			}
		}()
		if vm.MAC == 0 {
			vm.MAC = device.MAC
		}
	case vm.Namespace != "":
		return vm, errors.New("netns applies only with tap")
	case vm.MAC == 0 || vm.IP == 0:
		return vm, errors.New("expected tap, or both mac and ip")
	}
	return callOnLoop(service.process, func(now fabric.Instant) (admin.VM, error) { return vm, service.addVM(now, vm, device) })
}

func (service *vmService) addVM(now fabric.Instant, vm admin.VM, device *tap.Device) error {
	arrival := rack.Arrival{VM: config.VM{VNI: vm.VNI, MAC: vm.MAC, IP: vm.IP, IsManaged: vm.IsManaged}, IsMigration: vm.IsMigration, Sequence: vm.Sequence}
	if device == nil {
		return service.host.AddVM(now, vm.Rack, arrival)
	}
	if err := service.host.CheckPortMTU(vm.TAP, device.MTU); err != nil {
		return err
	}
	key, sockets := fabric.Key{VNI: vm.VNI, MAC: vm.MAC}, service.process.driver
	if err := sockets.WatchDevice(device.Descriptor, driver.DeviceReader{
		HandleFrame: func(now fabric.Instant, frame []byte) { service.host.HandlePortFrame(now, vm.Rack, key, frame) },
		HandleError: func(err error) {
			service.process.environment.Logger.Warn("TAP device failed; detach its VM", "tap", vm.TAP, "rack", vm.Rack, "vni", vm.VNI, "mac", vm.MAC, "error", err)
		},
	}); err != nil {
		return err
	}
	arrival.Port = device
	if err := service.host.AddVM(now, vm.Rack, arrival); err != nil {
		sockets.UnwatchDevice(device.Descriptor)
		return err
	}
	service.devices[vmLocation{vm.Rack, key}] = vmDevice{device, vm.TAP, vm.Namespace}
	return nil
}

// removeVM returns the VM's device, if it has one, for the caller to close.
func (service *vmService) removeVM(now fabric.Instant, request admin.DetachRequest) (admin.VM, *tap.Device, error) {
	location := vmLocation{request.Rack, fabric.Key{VNI: request.VNI, MAC: request.MAC}}
	settings, err := service.host.GetVM(location.rack, location.key)
	if err != nil {
		return admin.VM{}, nil, err
	}
	device := service.devices[location]
	vm := admin.VM{
		Rack: request.Rack, VNI: request.VNI, MAC: request.MAC, IP: settings.IP, IsManaged: settings.IsManaged,
		TAP: device.name, Namespace: device.namespace, IsMigration: request.IsMigration,
	}
	if request.IsMigration {
		var last fabric.Sequence
		if last, err = service.host.RemoveVM(location.rack, location.key); vm.IsManaged {
			vm.Sequence = min(last+1, fabric.MaxSequence)
		}
	} else {
		err = service.host.DeleteVM(now, location.rack, location.key)
	}
	if device.Device != nil {
		service.process.driver.UnwatchDevice(device.Descriptor)
		delete(service.devices, location)
	}
	return vm, device.Device, err
}

// closeDevices runs after the loop has stopped.
func (service *vmService) closeDevices() {
	for _, device := range service.devices {
		device.Close()
	}
}
