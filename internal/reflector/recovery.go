package reflector

import (
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/wire"
)

const (
	// maxRecoveryTime bounds the wait for a configured switch that does not connect.
	maxRecoveryTime = time.Hour
	// uploadRelayTime lets a late upload reach every peer before its tombstones can be collected.
	uploadRelayTime = time.Second
	// correctionPeriod covers the synchronizations that follow the last upload.
	correctionPeriod = time.Minute
)

// recovery is the period after the start of the process in which a switch that has not uploaded yet
// may hold versions that every reflector has lost. No reflector collects tombstones during it.
type recovery struct {
	uploaded map[fabric.RouterID]struct{}
	// endsAt is zero before the first Advance.
	endsAt  fabric.Instant
	isEnded bool
	// isComplete and needsCopies are those of wire.Status.
	isComplete, needsCopies bool
	// isSwitchMissing is what NeedsCopies tells the mesh. It is updated only during a catch-up.
	isSwitchMissing bool
	copies          map[fabric.VNI]*segmentCopies
}

func (r *Reflector) recordUpload(now fabric.Instant, p *peer) {
	p.hasUploaded = true
	v := &r.recovery
	if v.isEnded || r.findSwitch(p.id) == nil {
		return
	}
	if _, isRepeat := v.uploaded[p.id]; !isRepeat {
		if v.uploaded[p.id] = struct{}{}; len(v.uploaded) == len(r.config.Switches) {
			if v.endsAt = now; r.catchUp.isServing {
				v.endsAt = now.Add(uploadRelayTime)
			}
		}
	}
}

func (r *Reflector) advanceRecovery(now fabric.Instant) {
	v := &r.recovery
	if v.endsAt == 0 {
		if v.endsAt = now; len(r.config.Switches) > 0 {
			v.endsAt = now.Add(maxRecoveryTime)
		}
	}
	if !v.isEnded && now >= v.endsAt && r.catchUp.isServing {
		v.uploaded, v.endsAt, v.isEnded, r.topology.isLocalStale = nil, now, true, true
	}
}

// getPublishedVerifiedAt returns this reflector's limit for every reflector's collection horizon. It is
// zero during the recovery. A deferred tombstone stops collection, because a pull would restore its address.
func (r *Reflector) getPublishedVerifiedAt() fabric.Timestamp {
	if !r.recovery.isEnded {
		return 0
	}
	if !r.addresses.deferred.IsEmpty() {
		return 1
	}
	return max(1, r.disk.metadata.Retention.VerifiedAt)
}

func (v *recovery) acceptsCorrections(now fabric.Instant) bool {
	return !v.isEnded || now.Sub(v.endsAt) <= correctionPeriod
}

// isCorrection reports whether a switch's record of another rack may restore what the reflectors have
// lost. Once this reflector serves, the address must be known, numbered after the last collection, or
// requested from p, so that a collected one cannot return.
func (r *Reflector) isCorrection(now fabric.Instant, p *peer, message *wire.Addresses, record *fabric.Address) bool {
	if !message.IsBulk {
		return false
	}
	if p.pendingOfferCount > 0 && r.recovery.acceptsCorrections(now) {
		return true
	}
	_, isKnown := r.addresses.get(record.Key)
	// A reflector that is away may have fed a change to its switches only.
	if p.isActive && !r.isMeshComplete() && (isKnown || record.Sequence >= fabric.Sequence(max(r.retention.Horizon, r.discardedHorizon))) {
		return true
	}
	return r.recovery.acceptsCorrections(now) && (isKnown || !r.catchUp.isServing || p.transfers.hasSentSizes)
}
