package node

import "errors"

// ErrNotReady means that a table may lack records, so that a query of it could be answered wrongly.
var ErrNotReady = errors.New("not ready")
