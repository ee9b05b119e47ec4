package peering

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/replication/recovery"
)

const testRecoveryTimeout = 3 * time.Second

// probedPath returns the replies of a peer to the probes of contact.
type probedPath struct {
	node.Network
	contact   Contact
	now       fabric.Instant
	roundTrip time.Duration
	// lossPeriod drops the replies of one interval in that many. Zero drops none.
	lossPeriod, stepCount int
	replies               []delayedReply
}

type delayedReply struct {
	dueAt   fabric.Instant
	payload []byte
}

func (p *probedPath) Send(_ node.Channel, peer fabric.Endpoint, payload []byte) {
	if _, isReply := matchContactDatagram(payload, contactReply); !isReply {
		new(Contact).Receive(p, peer, payload, false)
	} else if p.lossPeriod == 0 || p.stepCount%p.lossPeriod != 0 {
		p.replies = append(p.replies, delayedReply{p.now.Add(p.roundTrip), payload})
	}
}

func (p *probedPath) probeFor(duration time.Duration) {
	for end := p.now.Add(duration); p.now < end; p.stepCount++ {
		p.now = p.now.Add(testInterval)
		p.replies = slices.DeleteFunc(p.replies, func(reply delayedReply) bool {
			if reply.dueAt <= p.now {
				p.contact.Receive(p, fabric.Endpoint{}, reply.payload, false)
			}
			return reply.dueAt <= p.now
		})
		p.contact.Advance(p.now, p, fabric.Endpoint{}, testInterval, testRecoveryTimeout)
	}
}

func (p *probedPath) keepSessionFor(duration time.Duration, progress recovery.Progress) {
	for end := p.now.Add(duration); p.now < end; {
		p.now = p.now.Add(testInterval)
		p.contact.RecordSession(p.now, progress, testInterval, testRecoveryTimeout)
	}
}

func TestPeerThatDeliversNothingIsExcluded(t *testing.T) {
	t.Parallel()
	skipTimeout := GetSkipTimeout(testInterval, testRecoveryTimeout)
	probe := func(p *probedPath) { p.probeFor(testInterval) }
	for name, test := range map[string]struct {
		path     probedPath
		advance  func(*probedPath)
		expected time.Duration
	}{
		"prompt path": {probedPath{roundTrip: 100 * time.Millisecond}, probe, 2 * skipTimeout},
		"slow path":   {probedPath{roundTrip: 500 * time.Millisecond}, probe, 10 * skipTimeout},
		"lossy path":  {probedPath{lossPeriod: 3}, probe, 10 * skipTimeout},
		"each session closes": {probedPath{}, func(p *probedPath) {
			p.probeFor(3 * testInterval)
			p.keepSessionFor(300*time.Millisecond, recovery.Transferring)
			p.contact.RecordClosure(testInterval, testRecoveryTimeout)
		}, 2 * skipTimeout},
		"session without an answer": {probedPath{}, func(p *probedPath) { p.keepSessionFor(testInterval, recovery.Unanswered) }, 10 * skipTimeout},
	} {
		p, startedAt := &test.path, fabric.Instant(time.Hour)
		for p.now = startedAt; p.contact.GetExclusion() == NotExcluded && p.now.Sub(startedAt) < time.Minute; {
			test.advance(p)
		}
		if elapsed := p.now.Sub(startedAt); elapsed < test.expected || elapsed > test.expected+time.Second {
			t.Errorf("%s: the exclusion took %v, expected %v", name, elapsed, test.expected)
		}
		if p.keepSessionFor(time.Second, recovery.Transferring); p.contact.GetExclusion() == NotExcluded {
			t.Errorf("%s: a session that has delivered nothing has ended the exclusion", name)
		}
		if p.keepSessionFor(testInterval, recovery.Delivered); p.contact.GetExclusion() != NotExcluded {
			t.Errorf("%s: the peer is excluded after its delivery", name)
		}
	}
}

func TestLongTransferIsNotExcluded(t *testing.T) {
	t.Parallel()
	p := &probedPath{now: fabric.Instant(time.Hour)}
	p.probeFor(time.Second)
	p.keepSessionFor(10*time.Minute, recovery.Transferring)
	p.contact.RecordClosure(testInterval, testRecoveryTimeout)
	if p.probeFor(time.Second); p.contact.GetExclusion() != NotExcluded {
		t.Error("the peer is excluded after one session has closed during its transfer")
	}
}

func TestPeerIsAwaitedAgainAfterItsSkip(t *testing.T) {
	t.Parallel()
	p := &probedPath{now: fabric.Instant(time.Hour)}
	p.probeFor(time.Minute)
	p.lossPeriod = 1
	p.probeFor(time.Minute)
	p.lossPeriod = 0
	if p.probeFor(time.Second); p.contact.GetExclusion() != NotExcluded {
		t.Error("the peer is excluded 1 s after its return")
	}
}
