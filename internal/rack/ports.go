package rack

import (
	"slices"

	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/packet"
)

// MaxMTU is the largest IP packet that a VM can send.
const MaxMTU = packet.MaxFrameSize - packet.EthernetHeaderSize

// Port is the network interface of a real host, which answers ARP itself.
type Port interface {
	// WriteFrame must not block or retain frame.
	WriteFrame(frame []byte) error
}

type attachedPort struct {
	mac  fabric.MAC
	port Port
}

func (rack *rack) addPort(key fabric.Key, port Port) {
	if rack.ports == nil {
		rack.ports = map[fabric.VNI][]attachedPort{}
	}
	rack.ports[key.VNI] = append(rack.ports[key.VNI], attachedPort{key.MAC, port})
}

func (rack *rack) removePort(key fabric.Key) {
	if ports := slices.DeleteFunc(rack.ports[key.VNI], func(attached attachedPort) bool { return attached.mac == key.MAC }); len(ports) > 0 {
		rack.ports[key.VNI] = ports
	} else {
		delete(rack.ports, key.VNI)
	}
}

// GetVM returns the settings of a hosted VM.
func (host *Host) GetVM(id fabric.RackID, key fabric.Key) (config.VM, error) {
	rack := host.racksByID[id]
	if rack == nil {
		return config.VM{}, wrapVMError(id, key, ErrUnknownRack)
	}
	_, entry := rack.vms.findHosted(key)
	if entry == nil {
		return config.VM{}, wrapVMError(id, key, ErrUnknownVM)
	}
	return config.VM{VNI: key.VNI, MAC: key.MAC, IP: entry.ip, IsManaged: entry.isManaged}, nil
}

// HandlePortFrame switches a frame that the port of the VM with key has sent. Switches never return
// a frame to its source rack, so the rack itself serves the destinations inside it.
func (host *Host) HandlePortFrame(id fabric.RackID, key fabric.Key, frame []byte) {
	rack := host.racksByID[id]
	if rack == nil {
		return
	}
	_, source := rack.vms.findHosted(key)
	switch {
	case len(frame) < packet.EthernetHeaderSize || len(frame) > packet.MaxFrameSize:
		host.counters.PortFrameSize++
	case source == nil || packet.GetSource(frame) != key.MAC:
		host.counters.PortSource++
	default:
		destination := packet.GetDestination(frame)
		_, target := rack.vms.findHosted(fabric.Key{VNI: key.VNI, MAC: destination})
		if target == nil {
			host.sendFrame(rack, source, frame)
		}
		if target != nil || destination.IsMulticast() {
			host.deliverLocally(rack, nil, key.VNI, target, frame)
		}
	}
}

// writeToPorts passes frame to its destination's port, or to every port but its source's if it is
// multicast, and reports whether there was any.
func (host *Host) writeToPorts(rack *rack, vni fabric.VNI, frame []byte) (hasPort bool) {
	source, destination := packet.GetSource(frame), packet.GetDestination(frame)
	for _, attached := range rack.ports[vni] {
		if attached.mac == destination || destination.IsMulticast() && attached.mac != source {
			if hasPort = true; attached.port.WriteFrame(frame) != nil {
				host.counters.PortWrite++
			}
		}
	}
	return hasPort
}
