package api

// SealingStatus describes the authentication and encryption of a node's datagrams. The counters are totals since its start.
type SealingStatus struct {
	// Mode is off, accept, prefer or require.
	Mode    string `json:"mode"`
	Secrets []int  `json:"secrets,omitempty"`
	// IsExposed means that the node accepts unsealed datagrams at an address beyond loopback.
	IsExposed  bool   `json:"exposed"`
	Handshakes uint64 `json:"handshakes"`
	// Unsealed counts the datagrams that were dropped for their format, and Unauthentic those that no key opens.
	Unsealed    uint64 `json:"dropped_unsealed"`
	Unauthentic uint64 `json:"dropped_unauthentic"`
	Replayed    uint64 `json:"dropped_replayed"`
	// NoKey counts the datagrams that were not sent, because their handshake took too long or too many waited.
	NoKey uint64 `json:"dropped_no_key"`
}
