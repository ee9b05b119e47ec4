package node

// VMState is the state of a VM in its rack.
type VMState string

// The values of VMState. docs/hosts.md describes each.
const (
	VMPending    VMState = "pending"
	VMDurable    VMState = "durable"
	VMInactive   VMState = "inactive"
	VMSuperseded VMState = "superseded"
	VMRefused    VMState = "refused"
	VMFailed     VMState = "failed"
)

// IsActive reports whether a VM in state sends, receives and is announced.
func (state VMState) IsActive() bool {
	return state == VMPending || state == VMDurable || state == VMRefused
}
