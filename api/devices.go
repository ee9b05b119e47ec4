package api

// Device is a VM's device at the destination of a live migration, with the fields of VM.
type Device struct {
	TAP       string `json:"tap,omitempty"`
	Interface string `json:"interface,omitempty"`
	Namespace string `json:"netns,omitempty"`
}

// DeviceRequest names the device to which a VM migrates within its rack.
type DeviceRequest struct {
	VMName
	Device
}

// The operations of a live migration within one rack. PauseVM applies too, and ActivateVM cancels it.
const (
	// PrepareDevice opens the destination's device. It replaces the VM's device at the guest's first RARP, or at CommitDevice.
	PrepareDevice Operation[DeviceRequest, VM] = "/v1/vm/device/prepare"
	// CommitDevice moves the VM to its prepared device, if that has not happened.
	CommitDevice Operation[VMName, VM] = "/v1/vm/device/commit"
)
