package node

import (
	"time"

	"bilvane.example/evpn/api"
)

// ErrNotReady means that a table may lack records, so that a query of it could be answered wrongly.
var ErrNotReady = api.Errorf(api.CodeNotReady, "not ready")

// CommitStallTimeout is the duration of a commit from which its disk counts as failing.
const CommitStallTimeout = 10 * time.Second
