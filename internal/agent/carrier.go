package agent

import "bilvane.example/evpn/api"

// markDownPorts sets IsDown in list. It asks the kernel, so it must not run on the loop.
func markDownPorts(devices Devices, list []api.VMStatus) {
	for index := range list {
		status := &list[index]
		if location := getLocation(&status.VM); location.Name != "" && status.State != api.VMFailed {
			// A device that is gone fails its VM at the next check.
			description, err := devices.Inspect(location)
			status.IsDown = err == nil && description.IsDown
		}
	}
}
