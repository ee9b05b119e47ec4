package replica

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
)

// A lookup is the join of one key: no record takes effect until the answers cover every reflector. Each feed is
// asked, because the switch has ignored its earlier changes of that key.

const (
	// maxPendingLookups bounds the keys of one import that frames are waiting for.
	maxPendingLookups = 1 << 12
	// Beyond maxAbsentCount, an import forgets its resolved MACs without a record, or its resolved IPs beyond one per record.
	maxAbsentCount = 1 << 14
	// One Advance asks for or resolves at most lookupBudget keys. A partial answer has every address of the switch's racks.
	lookupBudget = 1 << 9
)

// lookupKey is an IP unless that is zero, and else a MAC.
type lookupKey struct {
	mac fabric.MAC
	ip  fabric.IP
}

func (key lookupKey) isIP() bool { return key.ip != fabric.IP{} }

func (key lookupKey) appendTo(keys *wire.Keys) {
	if key.isIP() {
		keys.IPs = append(keys.IPs, key.ip)
	} else {
		keys.MACs = append(keys.MACs, key.mac)
	}
}

// lookup is a key that is not resolved yet.
type lookup struct {
	imported *Import
	key      lookupKey
	// record is the latest that the feeds of contributors have sent. Those of holders have sent that very one.
	record                fabric.Address
	contributors, holders feedMask
	// answered has the feeds whose answer counts for the coverage, and asked those that need no further request.
	asked, answered feedMask
	// discarded has the feeds whose record a restart of the lookup has dropped. Their next LookupComplete may end that very answer.
	discarded            feedMask
	isQueued, isResolved bool
}

func (l *lookup) hasRecord() bool { return l.contributors != 0 }

// listPending returns the lookups in the order of their start. The next resolution invalidates the result.
func (partial *partialTable) listPending() []*lookup {
	partial.started = slices.DeleteFunc(partial.started, func(l *lookup) bool { return l.isResolved })
	return partial.started
}

// lookups is a Client's state of its partial imports.
type lookups struct {
	// inherited holds at least the imports with partialTable.hasInherited.
	imports, inherited []*Import
	// queue holds the lookups that may be ready to ask or resolve.
	queue []*lookup
	// isFillDue means that some import may have no staged copy.
	isFillDue bool
	// areFillsUrgent is the last value of SetFillsUrgent.
	areFillsUrgent bool
}

func (set *lookups) enqueue(l *lookup) {
	if !l.isQueued {
		l.isQueued, set.queue = true, append(set.queue, l)
	}
}

func (c *Client) startLookup(imported *Import, key lookupKey) *lookup {
	l := imported.partial.pending[key]
	if l == nil {
		l = &lookup{imported: imported, key: key}
		imported.partial.pending[key], imported.partial.started = l, append(imported.partial.started, l)
		c.lookups.enqueue(l)
	}
	return l
}

// LookUpAddress starts to resolve mac in a partial import, unless it is resolved.
func (c *Client) LookUpAddress(imported *Import, mac fabric.MAC) {
	if imported.partial != nil && !imported.IsResolved(mac) {
		c.startLookup(imported, lookupKey{mac: mac})
	}
}

// LookUpIP starts to resolve ip in a partial import, unless it is resolved.
func (c *Client) LookUpIP(imported *Import, ip fabric.IP) {
	if partial := imported.partial; partial != nil && !partial.ips[ip] && ip.IsUnicast() {
		partial.ips[ip] = false
		c.startLookup(imported, lookupKey{ip: ip})
	}
	if binding, isBound := imported.Bindings.Get(ip); isBound {
		c.LookUpAddress(imported, binding.MAC)
	}
}

// HasLookupRoom reports whether a frame may start a further lookup.
func (imported *Import) HasLookupRoom() bool {
	return imported.IsPartial() && len(imported.partial.pending) < maxPendingLookups
}

func (f *Feed) isUsable() bool { return f.isIntroduced && !f.isSuspended }

// feedLookups resolves the keys of partial tables through one feed.
type feedLookups struct {
	feed *Feed
}

// isAnswerCounted reports whether the reflector's table, at this position of its stream, would answer a join.
func (lookups *feedLookups) isAnswerCounted() bool {
	f := lookups.feed
	return f.isUsable() && (f.readiness.IsComplete || f.readiness.IsProvisional) && f.watermark >= f.client.watermark
}

// isStreamCurrent reports whether a change of imported is followed by every later one of its key that the switch has had. One that precedes
// the answer to a request may have waited in the log, and on demand that request has replaced the filter.
func (lookups *feedLookups) isStreamCurrent(imported *Import) bool {
	f := lookups.feed
	_, isPulling := f.pulls[imported.VNI()]
	return imported.subscribed&f.bit != 0 && (!isPulling || !f.client.config.Policy.IsOnDemand)
}

// stageUnresolved takes a record that f has sent for a partial import. It reports false if the key is resolved, and the caller merges it.
func (lookups *feedLookups) stageUnresolved(imported *Import, record *fabric.Address, isBulk bool) (isUnresolved bool) {
	f := lookups.feed
	c, partial := f.client, imported.partial
	isResolved := imported.IsResolved(record.MAC)
	if listing := f.bit; !record.IsWithdrawn() {
		if isResolved {
			// pendingTable.settleRepeats hides the same change from the other feeds.
			listing |= imported.subscribed
		}
		partial.hosting.add(listing, record.Rack)
	}
	isLocal := c.config.Racks.Contains(record.Rack)
	if isLocal || isResolved {
		partial.watchIP(record.IP)
	}
	if isResolved {
		return false
	}
	key := lookupKey{mac: record.MAC}
	// A change during a fill needs no frame to take effect.
	isSelected := isBulk || isLocal || !c.config.Policy.IsOnDemand || partial.pending[key] != nil || record.IP != 0 && partial.isKept(record.IP.ToIP())
	if !isSelected {
		return true
	}
	l := c.startLookup(imported, key)
	if f.admitAddress(&imported.Segment, record, c.watermark) {
		if !l.hasRecord() || record.Supersedes(&l.record) {
			l.record, l.holders = *record, 0
		}
		if !l.record.Supersedes(record) {
			l.holders |= f.bit
		}
		l.contributors |= f.bit
	}
	if lookups.isAnswerCounted() && (isBulk || lookups.isStreamCurrent(imported)) {
		l.answered |= f.bit
		if isBulk || !c.config.Policy.IsOnDemand {
			// Otherwise only a request adds the key to the reflector's filter.
			l.asked |= f.bit
		}
		c.lookups.enqueue(l)
	}
	return true
}

// receivePartialChange is receiveChanges for one record of a partial import. It reports false if the key is resolved.
func (lookups *feedLookups) receivePartialChange(imported *Import, records []fabric.Address) (isUnresolved bool) {
	f := lookups.feed
	isUnresolved = lookups.stageUnresolved(imported, &records[0], false)
	// The loss of a contributor restarts the copy. So a fill has none but those that it needs, and a sweep has no other keys.
	if st := imported.staging; st != nil && imported.isComplete && st.asked&f.bit != 0 && (!isUnresolved || !f.client.config.Policy.IsOnDemand) {
		f.stageAddresses(st, records)
	}
	return isUnresolved
}

// receivePartialCopy returns those of records, a part of an answer, that the table must merge now. It overwrites records.
func (lookups *feedLookups) receivePartialCopy(imported *Import, records []fabric.Address) []fabric.Address {
	if lookups.feed.pulls[imported.VNI()].scope == fillScope {
		return nil
	}
	return slices.DeleteFunc(records, func(record fabric.Address) bool { return lookups.stageUnresolved(imported, &record, true) })
}

// selectBinding reports whether a partial import keeps record, and then looks up its owner.
func (lookups *feedLookups) selectBinding(imported *Import, record *fabric.Binding, isBulk bool) bool {
	c, partial := lookups.feed.client, imported.partial
	if isBulk && lookups.feed.pulls[record.VNI].scope == fillScope {
		return false
	}
	_, isBound := imported.Bindings.Get(record.IP)
	isSelected := isBulk || isBound || !c.config.Policy.IsOnDemand || partial.isKept(record.IP) ||
		imported.IsResolved(record.MAC) || partial.pending[lookupKey{mac: record.MAC}] != nil
	if isSelected {
		c.LookUpAddress(imported, record.MAC)
	}
	return isSelected
}

func (lookups *feedLookups) completeLookups(keys *wire.Keys) {
	f := lookups.feed
	c, imported := f.client, f.client.host.FindImport(keys.VNI)
	f.requests.removeAnswered(keys)
	if imported == nil || imported.partial == nil {
		return
	}
	complete := func(key lookupKey) {
		l := imported.partial.pending[key]
		switch {
		case l == nil:
			return
		case l.discarded&^l.contributors&f.bit != 0:
			l.discarded, l.asked = l.discarded&^f.bit, l.asked&^f.bit
		case lookups.isAnswerCounted():
			l.answered |= f.bit
		case f.watermark < c.watermark:
			// admitAddress may have refused the record. The next request follows this switch's statement of the watermark.
			l.asked &^= f.bit
		}
		c.lookups.enqueue(l)
	}
	for _, mac := range keys.MACs {
		complete(lookupKey{mac: mac})
	}
	for _, ip := range keys.IPs {
		complete(lookupKey{ip: ip})
	}
}

// repeatLookups forgets the answers of the feeds of mask. With discardsRecords, a lookup to which one has contributed starts again.
func (c *Client) repeatLookups(mask feedMask, discardsRecords bool) {
	for _, imported := range c.lookups.imports {
		for _, l := range imported.partial.pending {
			l.asked, l.answered = l.asked&^mask, l.answered&^mask
			if discardsRecords && l.contributors&mask != 0 {
				*l = lookup{imported: imported, key: l.key, discarded: l.discarded | l.contributors, isQueued: l.isQueued}
			}
		}
	}
	c.isReviewDue = true
}

// repeatKeys follows an offer during a fill, whose outstanding request would delay the repair.
func (lookups *feedLookups) repeatKeys(imported *Import) {
	lookups.feed.requests.addKeys(imported.listKeys())
}

// advanceLookups asks for the keys that are due, and resolves those whose answers are complete.
func (c *Client) advanceLookups(now fabric.Instant) {
	set := &c.lookups
	if len(set.imports) == 0 {
		set.queue, set.inherited, c.backlog.hasLookups = nil, nil, false
		return
	}
	hasInherited := func(imported *Import) bool { return imported.partial != nil && imported.partial.hasInherited }
	for _, imported := range set.inherited {
		if hasInherited(imported) {
			c.dropInherited(now, imported)
		}
	}
	set.inherited = slices.DeleteFunc(set.inherited, func(imported *Import) bool { return !hasInherited(imported) })
	for budget := lookupBudget; len(set.queue) > 0 && budget > 0; {
		queue, preferred := set.queue[:min(len(set.queue), budget)], c.rankFeeds().preferred
		if set.queue, budget = set.queue[len(queue):], budget-len(queue); len(set.queue) == 0 {
			set.queue = nil
		}
		var resumed []*Import
		for _, l := range queue {
			imported := l.imported
			l.isQueued = false
			if !imported.IsPartial() || imported.partial.pending[l.key] != l {
				continue
			}
			if !c.isCovered(l.answered) {
				c.askForKey(l, preferred)
				continue
			}
			c.resolveLookup(now, l)
			if !slices.Contains(resumed, imported) {
				resumed = append(resumed, imported)
			}
		}
		for _, imported := range resumed {
			c.config.Partial.ResumeLookups(now, imported)
		}
	}
	c.backlog.hasLookups = len(set.queue) > 0
}

// reviewLookups follows a change of the feeds.
func (c *Client) reviewLookups() {
	for _, imported := range c.lookups.imports {
		for _, l := range imported.partial.listPending() {
			c.lookups.enqueue(l)
		}
	}
}

// askForKey lets the other feeds' requests wait for their next flush if the answer of preferred, which may be nil, is sufficient.
func (c *Client) askForKey(l *lookup, preferred *Feed) {
	isSufficient := preferred != nil && preferred.rank == Active && c.isCovered(preferred.bit)
	for _, f := range c.feeds {
		if !f.isUsable() {
			continue
		}
		f.lookups.queueLookup(l)
		f.requests.isUrgent = f.requests.isUrgent || len(f.requests.unsent) > 0 && (f == preferred || !isSufficient)
		if preferred != nil && c.hasBeenComplete && !f.readiness.IsComplete && c.findUncovered(preferred.bit)&f.bit != 0 {
			f.acceptPartialAnswers()
		}
	}
}

func (lookups *feedLookups) queueLookup(l *lookup) {
	if f := lookups.feed; l.asked&f.bit == 0 {
		f.requests.addKey(l.imported.VNI(), l.key)
		l.asked |= f.bit
	}
}

func (c *Client) resolveLookup(now fabric.Instant, l *lookup) {
	imported, partial := l.imported, l.imported.partial
	delete(partial.pending, l.key)
	l.isResolved = true
	if len(partial.pending) == 0 {
		partial.started = nil
	} else if len(partial.started) > 2*len(partial.pending) {
		partial.listPending()
	}
	// A record that has lost is requested again, in case a tombstone only hides it.
	l.asked &^= l.contributors &^ l.holders
	for _, f := range c.feeds {
		switch request, isPulling := f.pulls[imported.VNI()]; {
		case l.asked&f.bit != 0, isPulling && request.sent == noRequest && request.next == repairRequest, !isPulling && imported.subscribed&f.bit == 0:
			// The feed has been asked, or its next request will list the key.
		case f.isUsable():
			f.lookups.queueLookup(l)
		default:
			f.lookups.queueLookup(l)
			f.recordMissedKeys()
		}
	}
	if l.key.isIP() {
		if count := len(partial.ips); count > maxAbsentCount+2*imported.CountRecords() {
			imported.forgetUnusedIPs()
			c.recordForgottenKeys(imported, count-len(partial.ips))
		}
		partial.ips[l.key.ip] = true
		return
	}
	if l.hasRecord() {
		c.mergeResolved(now, l)
	} else {
		if len(partial.absent) >= maxAbsentCount {
			c.recordForgottenKeys(imported, len(partial.absent))
			clear(partial.absent)
		}
		partial.absent[l.key.mac] = struct{}{}
	}
	if location, _ := imported.GetLocation(l.key.mac); location == fabric.NoRack {
		c.config.Partial.RecordAbsence(now, fabric.Key{VNI: imported.VNI(), MAC: l.key.mac})
	}
}

// recordForgottenKeys replaces the reflectors' filters once they have more forgotten keys than the table has records. The
// requests therefore cost a constant per forgotten key.
func (c *Client) recordForgottenKeys(imported *Import, count int) {
	partial := imported.partial
	if partial.forgottenCount += count; c.config.Policy.IsOnDemand && partial.forgottenCount > imported.CountRecords() {
		partial.forgottenCount = 0
		c.repairPartialImport(imported)
	}
}

func (c *Client) mergeResolved(now fabric.Instant, l *lookup) {
	imported, record := l.imported, l.record
	imported.partial.watchIP(record.IP)
	c.host.MergeAddress(now, imported, &record, true)
	if !record.IsWithdrawn() {
		imported.partial.hosting.add(l.holders|imported.subscribed, record.Rack)
		c.recordClaim(now, imported, record.GetClaimTime())
	}
	if imported.staging != nil && c.config.Policy.IsOnDemand {
		// The sweep's request has not listed the key.
		imported.staging.table.Merge(&record)
	}
	c.addPending(imported, &record, imported.subscribed&^l.holders)
	if unsubscribed := ^(imported.subscribed | l.holders); imported.offered&unsubscribed != 0 {
		c.revokeConfirmations(imported, unsubscribed)
	}
}
