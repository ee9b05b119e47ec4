package history

import "math"

// Phase is one host's measurement of one part of a run.
type Phase struct {
	Name string `json:"name"`
	// Host is empty on a single machine.
	Host string `json:"host,omitempty"`
	// Seconds is the time until this host had finished, and WaitSeconds its wait for the other hosts afterwards.
	Seconds     float64 `json:"seconds"`
	WaitSeconds float64 `json:"wait_seconds,omitempty"`
	// NodeSeconds holds the time until each node had finished. LastNode took longest.
	NodeSeconds []float64 `json:"node_seconds,omitempty"`
	LastNode    string    `json:"last_node,omitempty"`
	// Usage covers Seconds.
	Usage MachineUsage `json:"usage"`
}

// MachineUsage is what whole machines did, according to their kernels. Times are in core-seconds.
type MachineUsage struct {
	User float64 `json:"user_s"`
	// Kernel includes the system calls that send, and Interrupts the delivery of packets.
	Kernel     float64 `json:"kernel_s"`
	Interrupts float64 `json:"interrupts_s"`
	// DiskWait is idle time with disk I/O in progress. Stolen is the time that a hypervisor withheld.
	DiskWait float64 `json:"disk_wait_s"`
	Stolen   float64 `json:"stolen_s"`
	Idle     float64 `json:"idle_s"`
	// Sent counts the busiest interface other than loopback. Both are in MiB.
	Sent    float64 `json:"sent_mb"`
	Written float64 `json:"written_mb"`
	// Switch, Reflector and Rack are the CPU time of the nodes, by role.
	Switch    float64 `json:"switch_s"`
	Reflector float64 `json:"reflector_s"`
	Rack      float64 `json:"rack_s"`
}

// Add adds factor times other.
func (usage *MachineUsage) Add(other MachineUsage, factor float64) {
	addends := other.listFields()
	for index, field := range usage.listFields() {
		*field = math.Round((*field+factor**addends[index])*100) / 100
	}
}

func (usage *MachineUsage) listFields() []*float64 {
	return []*float64{
		&usage.User, &usage.Kernel, &usage.Interrupts, &usage.DiskWait, &usage.Stolen, &usage.Idle,
		&usage.Sent, &usage.Written, &usage.Switch, &usage.Reflector, &usage.Rack,
	}
}

// SumCoreSeconds returns the time of all cores.
func (usage *MachineUsage) SumCoreSeconds() float64 {
	return usage.User + usage.Kernel + usage.Interrupts + usage.DiskWait + usage.Stolen + usage.Idle
}
