package bfd

import "bilvane.example/evpn/api/fabric"

// Handover is what a process needs to continue a session that is Up.
type Handover struct {
	Discriminator       Discriminator `json:"discriminator"`
	RemoteDiscriminator Discriminator `json:"remote_discriminator"`
	RemoteDiagnostic    Diagnostic    `json:"remote_diagnostic"`
}

// GetHandover is meaningful only in state Up.
func (session *Session) GetHandover() Handover {
	return Handover{session.discriminator, session.remoteDiscriminator, session.remoteDiagnostic}
}

// Resume takes a new session to state Up without a handshake. It fails as usual unless the peer is heard within the detection time.
func (session *Session) Resume(now fabric.Instant, handover Handover) Transition {
	session.discriminator = handover.Discriminator
	return session.Receive(now, &Packet{
		State: Init, Diagnostic: handover.RemoteDiagnostic, DetectMultiplier: DetectMultiplier,
		MyDiscriminator: handover.RemoteDiscriminator, DesiredMinTX: session.interval, RequiredMinRX: session.interval,
	})
}
