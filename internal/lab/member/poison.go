package member

import (
	"fmt"
	"os"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/daemon"
	"bilvane.example/evpn/internal/lab/control"
	"bilvane.example/evpn/internal/rack"
)

// poisonedObserver stands for a bug in a reflector's handling of one record.
type poisonedObserver struct {
	node.Observer
	crashPath string
}

// ObserveAddress implements node.Observer. It runs within the merge of a record.
func (observer poisonedObserver) ObserveAddress(now fabric.Instant, key fabric.Key, location fabric.RackID) {
	if key.VNI == control.PoisonVNI {
		// Without the file the supervisor reports an unexpected exit.
		err := os.WriteFile(observer.crashPath, fmt.Append(nil, int64(now)), 0o600)
		panic(fmt.Sprintf("the lab's fault poison: address %v (error of the crash file: %v)", key, err))
	}
	observer.Observer.ObserveAddress(now, key, location)
}

func (m *member) handlePoison(host *rack.Host) {
	daemon.HandleCommand(m.self, control.SetPoison, func(now fabric.Instant, request control.PoisonRequest) error {
		key := fabric.Key{VNI: control.PoisonVNI, MAC: 0x0600_0000_0000 + fabric.MAC(request.Rack)}
		if request.IsPresent {
			return host.AddVM(now, request.Rack, rack.Arrival{VM: config.VM{VNI: key.VNI, MAC: key.MAC, IsManaged: true}, Sequence: 1})
		}
		_, err := host.RemoveVM(request.Rack, key)
		return err
	})
}
