package edge

import (
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/wire"
)

// latestChanges holds the keys of the last applied changes. They cover the time that a route takes to another site.
type latestChanges struct {
	keys  [128]fabric.Key
	count uint
}

func (latest *latestChanges) add(key fabric.Key) {
	latest.keys[latest.count%uint(len(latest.keys))] = key
	latest.count++
}

// returnLatestChanges runs once when another site's reflector replaces those of this switch's site. They may
// have failed after they had fed a change to their switches, and before it had left the site.
func (s *Switch) returnLatestChanges(f *feed) {
	wasReplacement := f.isReplacement
	f.isReplacement = f.isActive && f.isSynced && !f.status.IsMeshComplete && f.connection.Peer().Capability.Site != s.config.Site
	if !f.isReplacement || wasReplacement {
		return
	}
	message := wire.Addresses{IsBulk: true}
	for _, key := range s.addresses.latest.keys {
		if tenant := s.addresses.segments.Get(key.VNI); tenant != nil && s.sync.retention.VerifiedAt >= s.sync.heardHorizon {
			if record, isKnown := tenant.Get(key.MAC); isKnown {
				message.Records = append(message.Records, s.addresses.deferred.GetLatest(record))
			}
		}
	}
	if len(message.Records) > 0 {
		f.connection.Send(&message)
	}
}
