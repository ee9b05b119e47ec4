package rack

import (
	"slices"

	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/packet"
)

// Port is the network interface of a real host, which answers ARP itself.
type Port interface {
	// WriteFrame must not block or retain frame.
	WriteFrame(frame []byte) error
}

type attachedPort struct {
	mac  fabric.MAC
	port Port
	// virtualMACs holds the VRRP addresses that the port has sent from last.
	virtualMACs []fabric.MAC
}

func (rack *rack) addPort(key fabric.Key, port Port) {
	if rack.ports == nil {
		rack.ports = map[fabric.VNI][]attachedPort{}
	}
	rack.ports[key.VNI] = append(rack.ports[key.VNI], attachedPort{mac: key.MAC, port: port})
}

func (rack *rack) removePort(key fabric.Key) {
	rack.unlistVirtualMAC(key)
	for _, attached := range rack.ports[key.VNI] {
		if attached.mac == key.MAC {
			for _, mac := range slices.Clone(attached.virtualMACs) {
				rack.releaseVirtualMAC(fabric.Key{VNI: key.VNI, MAC: mac})
			}
		}
	}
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
func (host *Host) HandlePortFrame(now fabric.Instant, id fabric.RackID, key fabric.Key, frame []byte) {
	rack := host.racksByID[id]
	if rack == nil {
		return
	}
	if len(frame) < packet.EthernetHeaderSize {
		host.counters.PortFrameSize++
		return
	}
	var source *vm
	if mac := packet.GetSource(frame); mac == key.MAC {
		_, source = rack.vms.findHosted(key)
	} else if isVirtualMAC(mac) {
		source = rack.claimVirtualMAC(now, key, mac)
	}
	if source == nil {
		host.counters.PortSource++
		return
	}
	if host.isOversize(frame) {
		host.rejectOversize(now, rack, key.VNI, frame)
		return
	}
	source.seenAt = now
	destination := packet.GetDestination(frame)
	_, target := rack.vms.findHosted(fabric.Key{VNI: key.VNI, MAC: destination})
	if target == nil {
		host.sendFrame(now, rack, source, frame)
	}
	if target != nil || destination.IsMulticast() {
		host.deliverLocally(now, rack, nil, key.VNI, target, frame)
	}
}

// writeToPorts passes frame to its destination's port, or to every port but its source's if it is
// multicast, and reports whether there was any.
func (host *Host) writeToPorts(rack *rack, vni fabric.VNI, frame []byte) (hasPort bool) {
	source, destination := packet.GetSource(frame), packet.GetDestination(frame)
	for _, attached := range rack.ports[vni] {
		if attached.hasMAC(destination) || destination.IsMulticast() && !attached.hasMAC(source) {
			if hasPort = true; attached.port.WriteFrame(frame) != nil {
				host.counters.PortWrite++
			}
		}
	}
	return hasPort
}
