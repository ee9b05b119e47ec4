package control

import (
	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
)

// PoisonVNI is the tenant segment of the fault poison. A lab's reflector crashes when it applies an address of it.
const PoisonVNI = fabric.MaxVNI

// CrashSuffix ends the name of the file in which a reflector leaves the fabric.Instant of such a crash, in decimal.
const CrashSuffix = ".crashed"

// PoisonRequest adds a VM of PoisonVNI to a rack, or removes it.
type PoisonRequest struct {
	Rack      fabric.RackID `json:"rack"`
	IsPresent bool          `json:"present"`
}

// SetPoison is an operation of a lab's rack process.
const SetPoison api.Operation[PoisonRequest, api.Empty] = "/v1/lab/poison"
