package learning

import "bilvane.example/evpn/api/fabric"

// rackAnswer tells when the table last had every VM of one rack. A rack announces every VM on a new link, and each arrival on all links.
type rackAnswer struct {
	// linkedSince is zero unless the link works, and the switch serves and has a reflector.
	linkedSince fabric.Instant
	// answeredAt is a fabric time, so that a later step of the clock does not move it past a claim.
	answeredAt fabric.Timestamp
}

// update takes the fabric time of now.
func (answer *rackAnswer) update(now fabric.Instant, fabricTime fabric.Timestamp, isLinked bool) {
	switch {
	case !isLinked:
		answer.linkedSince = 0
	case answer.linkedSince == 0:
		answer.linkedSince = now
	case now.Sub(answer.linkedSince) >= PropagationTime:
		answer.answeredAt = fabricTime
	}
}

// GetRackAnswerTime implements replica.ClientHost. A VM that the switch may not learn, or is still learning, has none.
func (learner *Learner) GetRackAnswerTime(record *fabric.Address) fabric.Timestamp {
	w := learner.aging.getWatch(record.Rack)
	if w == nil || !w.link.IsPermitted(record.VNI) {
		return 0
	}
	if t := learner.tasks[localKey{record.Key, record.Rack}]; t != nil && t.purpose == purposeAdvertise && !t.route.Record.IsWithdrawn() {
		return 0
	}
	return w.answer.answeredAt
}
