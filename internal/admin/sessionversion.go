package admin

import (
	"bilvane.example/evpn/api"
	"bilvane.example/evpn/internal/codec/wire"
)

// CurrentSessionVersion is that of this build.
const CurrentSessionVersion api.SessionVersion = wire.Version
