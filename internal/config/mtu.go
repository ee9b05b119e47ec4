package config

// The values of underlay_mtu. The minimum leaves a guest the 1,280 bytes that IPv6 requires.
const (
	MinUnderlayMTU     = 1390
	DefaultUnderlayMTU = 1500
	MaxUnderlayMTU     = 9216
)

func (check *validator) requireUnderlayMTU(mtu int) {
	check.require(mtu >= MinUnderlayMTU && mtu <= MaxUnderlayMTU, "underlay_mtu", "%d is out of range: expected %d to %d", mtu, MinUnderlayMTU, MaxUnderlayMTU)
}
