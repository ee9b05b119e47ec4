# Each mutant replaces the only occurrence of old in file by new. Random simulation must then raise violation.
# The scenarios come from the default distribution, from focus, or from the file scenario under other seeds.

# Forwarding
- name: broadcast-names-its-source-rack
  file: internal/edge/forwarding/broadcast.go
  old: "} else if rack.ID != p.SourceRack {"
  new: "} else {"
  violation: echoes
- name: ingress-delivers-besides-the-forwarder
  file: internal/edge/forwarding/broadcast.go
  old: "f.nameRack(now, p, rack, selected.Via, selected.Via != elected && !selected.IsRelay)"
  new: "f.nameRack(now, p, rack, selected.Via, selected.Via != elected && !selected.IsRelay); if selected.Via != elected { f.nameRack(now, p, rack, elected, true) }"
  violation: duplicates
- name: redirection-is-not-marked
  file: internal/edge/paths/echo.go
  old: "s.Config.RouterID, p.Ingress != s.Config.RouterID, false"
  new: "s.Config.RouterID, false, false"
  violation: loops
- name: redirection-returns-to-the-ingress
  file: internal/edge/paths/nexthops.go
  old: "m.isNextHop && m.id != ingress && m.remote"
  new: "m.isNextHop && m.remote"
  violation: loops
- name: cut-off-switch-drops-tunneled-packets
  file: internal/edge/forwarding/unicast.go
  old: "case p.Rack == p.SourceRack:"
  new: "case p.Rack == p.SourceRack || !f.IsOnline && p.Ingress != f.Config.RouterID:"
  violation: isolated_drops
- name: delivery-changes-the-tenant-segment
  file: internal/edge/links/frames.go
  old: "{VNI: p.VNI, CopyID: p.CopyID"
  new: "{VNI: p.VNI + 1, CopyID: p.CopyID"
  violation: late_failovers
- name: released-copy-returns-to-the-old-rack
  file: internal/edge/forwarding/migration.go
  old: "p.Rack, p.ExcludedRack = target, excluded"
  new: "p.ExcludedRack = excluded"
  violation: duplicates

# Election
- name: election-prefers-the-lowest-weight
  file: api/fabric/election.go
  old: "return weight > otherWeight ||"
  new: "return weight < otherWeight ||"
  violation: final_mismatches
- name: election-digest-omits-the-tenant-segment
  file: api/fabric/election.go
  old: "binary.BigEndian.PutUint32(input[:], uint32(vni))"
  new: "binary.BigEndian.PutUint32(input[:], 0)"
  violation: final_mismatches

# Learning and the clock wait
- name: no-clock-wait-before-a-claim
  file: internal/edge/learning/learn.go
  old: "shortfall := t.getShortfall(&seen, &record)"
  new: "shortfall := time.Duration(0)"
  violation: stale_overrides
- name: claim-increments-the-known-number
  file: internal/edge/learning/learn.go
  old: "sequence, revision := record.GetSuccessor(claimedAt)"
  new: "sequence, revision := record.Sequence+1, fabric.Timestamp(0); _ = claimedAt"
  violation: stale_overrides
- name: late-announcement-takes-the-known-number
  file: internal/edge/learning/learn.go
  old: "claim.Mobility = record.Mobility"
  new: "claim.Mobility, claim.Sequence = record.Mobility, max(claim.Sequence, record.Sequence)"
  violation: stale_overrides
- name: managed-deletion-is-a-location
  file: internal/edge/learning/learn.go
  old: "claim.Withdraw(learner.Clock.Read(now), false)"
  new: "claim.IP = 0"
  violation: final_mismatches
- name: aging-withdraws-at-half-the-timeout
  file: internal/edge/learning/idle_query.go
  old: "remaining := learner.Config.AddressTimeout - p.IdleQuery.Duration"
  new: "remaining := learner.Config.AddressTimeout/2 - p.IdleQuery.Duration"
  focus: aging
  violation: lost_addresses
- name: aging-never-withdraws
  file: internal/edge/learning/aging.go
  old: "tombstone.Withdraw(learner.Clock.Read(now), true)"
  new: "tombstone.WithdrawnAt = 0"
  violation: final_mismatches

# Table merge
- name: rack-orders-moves-within-67ms
  file: api/fabric/records.go
  old: "return address.Sequence > other.Sequence"
  new: "return cmp.Or(cmp.Compare(address.Sequence>>26, other.Sequence>>26), cmp.Compare(address.Rack, other.Rack), cmp.Compare(address.Sequence, other.Sequence)) > 0"
  violation: stale_overrides
- name: location-beats-its-own-tombstone
  file: api/fabric/records.go
  old: "return address.IsWithdrawn()\n"
  new: "return !address.IsWithdrawn()\n"
  violation: final_mismatches
- name: tombstone-beats-a-later-location
  file: api/fabric/records.go
  old: "case address.Sequence != other.Sequence:"
  new: "case address.Sequence != other.Sequence && (!address.IsWithdrawn() || other.IsWithdrawn()):"
  violation: lost_addresses
- name: attachment-state-beats-its-number
  file: api/fabric/records.go
  old: "cmp.Compare(attachment.Sequence, other.Sequence),"
  new: "cmp.Compare(attachment.State, other.State), cmp.Compare(attachment.Sequence, other.Sequence),"
  violation: late_withdrawals

# Durability. Excuse 1 must not cover these.
- name: acknowledgement-precedes-the-commit
  file: internal/replication/durability/writer.go
  old: "return !w.isUnsynced && max(position, w.rewriteEnd) <= w.stored"
  new: "return true"
  violation: lost_addresses
  scenario: internal/lab/sim/testdata/power-loss.yaml
- name: reflector-serves-without-catching-up
  file: internal/reflector/recovery.go
  old: "if !v.isServing && r.server.IsWhole() {"
  new: "if !v.isServing {"
  violation: lost_addresses
  scenario: internal/lab/sim/testdata/empty-restart-under-loss.yaml

# Isolation. Excuse 2 must not cover this.
- name: reflector-ignores-the-lease
  file: internal/reflector/addresses.go
  old: "|| p.Lease.IsValid(now, r.config.TombstoneRetention) {"
  new: "|| true {"
  violation: isolated_advertisements

# The VM store
- name: call-takes-effect-after-failed-commit
  file: internal/agent/saving.go
  old: "return wrapSaveError(err)"
  new: "return wrapSaveError(nil)"
  test: internal/lab/sim TestLifecycleModel
- name: restored-vm-yields-to-its-own-claim
  file: internal/rack/conflicts.go
  old: " && entry.hasMadeClaim(winner)"
  new: " && false"
  test: internal/rack TestRestoredVMRecognizesItsUnsavedNumber
- name: saved-activation-is-no-reclaim
  file: internal/rack/saving.go
  old: "activated.getSavedRevision()"
  new: "activated.revision"
  test: internal/lab/sim TestLifecycleModelWithSavedSeeds/7305073
- name: any-frame-dates-restored-port-ahead
  file: internal/rack/activity.go
  old: "entry.activity == activityPrepared && !isRARP"
  new: "false"
  test: internal/lab/sim TestLifecycleModelWithSavedSeeds/7305439
- name: copy-takes-tunnel-of-its-original
  file: internal/edge/forwarding/migration.go
  old: "retained.IsRedirected = true"
  new: "retained.IsRedirected = false"
  test: internal/edge TestCopyIsNotTunneledToTheRackOfItsOriginal
- name: relayed-answer-outlasts-direct-one
  file: internal/edge/paths/search.go
  old: "min(search.relay.quality, answer.quality)"
  new: "min(search.relay.quality)"
  test: internal/edge TestRelayedAnswerEndsWithTheLinkThatItMayHaveReported
- name: recovering-reflector-removes-hosting-rack
  file: internal/replication/replica/client_partial.go
  old: "applyList(f.bit, message, f.readiness.IsComplete)"
  new: "applyList(f.bit, message, true)"
  test: internal/replication/replica TestOnlyACompleteReflectorRemovesHostingRacks
- name: store-reads-staged-frame
  file: internal/agent/vmstore/format.go
  old: "staged != nil && (!isEnd ||"
  new: "staged != nil && (true ||"
  test: internal/agent/vmstore TestFailedCommitChangesNothing
- name: store-commits-abandoned-request
  file: internal/agent/vmstore/batch.go
  old: "slices.ContainsFunc(current.committed, (*request).isDone)"
  new: "false"
  test: internal/agent/vmstore TestAbandonedCommitIsNeverWrittenToSecondFile
- name: store-keeps-late-commit
  file: internal/agent/vmstore/store.go
  old: "\t\tcall.abandon()\n"
  new: ""
  test: internal/agent/vmstore TestFailedCommitChangesNothing
- name: store-overwrites-its-complete-file-first
  file: internal/agent/vmstore/mirror.go
  old: "{firstFile + secondFile - completeFile, completeFile}"
  new: "{completeFile, firstFile + secondFile - completeFile}"
  test: internal/agent/vmstore TestStoreKeepsWhatItHasConfirmed
- name: store-keeps-failed-call-in-its-batch
  file: internal/agent/vmstore/batch.go
  old: "call.key != \"\" && !call.isDone()"
  new: "call.key != \"\""
  test: internal/agent/vmstore TestFailedCallLeavesTheOthersOfItsBatch
- name: store-applies-call-that-has-failed
  file: internal/agent/vmstore/batch.go
  old: "if !call.isDone() {"
  new: "if true {"
  test: internal/agent/vmstore TestCallThatFailsAfterItsWriteIsReverted
- name: store-keeps-no-reserve
  file: internal/agent/vmstore/batch.go
  old: "call.value != nil && store.records[call.key] == nil"
  new: "false"
  test: internal/agent/vmstore TestFullDiskRefusesOnlyNewRecords
- name: store-forgets-departed-entry-of-vms
  file: internal/agent/records.go
  old: " && !isConfigured {"
  new: " {"
  test: internal/agent TestEntryOfVMsIsImportedWhenItAppears
- name: store-lacks-changes-of-the-rack
  file: internal/agent/saving.go
  old: "agent.store.Put(formatRecordKey(name), value)"
  new: "_ = value"
  test: internal/agent TestStalledDiskDelaysNoGuestAndNoDeviceCheck

# Replication, markers, the floor and the lease. The explorer must find a counterexample in the test explore.
- name: round-awaits-no-reflector
  file: internal/replication/recovery/round.go
  old: "return !asked.marker.hasEffect"
  new: "return false"
  explore: TestSmall/forwarded-markers
- name: round-awaits-no-switch
  file: internal/replication/recovery/round.go
  old: "return !s.isSkipped && !t.isFlushed(s, r)"
  new: "return false"
  explore: TestSmall/only-reflector
- name: marker-is-not-forwarded
  file: internal/replication/recovery/tracker.go
  old: "if len(received.Asked) == 0 {"
  new: "if true {"
  explore: TestSmall/forwarded-markers
- name: marker-overtakes-the-offers
  file: internal/replication/recovery/source.go
  old: "!s.channel.IsReconciledUpTo(sent.generation)"
  new: "false"
  explore: TestSmall/only-reflector
- name: round-survives-a-lost-session
  file: internal/replication/recovery/round.go
  old: " && left.session == right.session"
  new: ""
  explore: TestAfterSetup/interrupted-round
- name: round-survives-the-skip-of-a-switch
  file: internal/replication/recovery/round.go
  old: "r.skipCount != t.skipCount || "
  new: ""
  explore: TestAfterSetup/switch-skipped-in-turn
- name: direct-marker-covers-a-reflector
  file: internal/replication/recovery/source.go
  old: "sent.sentAt); !s.isReflector {"
  new: "sent.sentAt); true {"
  explore: TestAfterSetup/returning-reflector
- name: answer-outlives-its-readiness
  file: internal/replication/replica/client_feeds.go
  old: "if isSame && slices.Equal(received.Unreached, previous.Unreached) {"
  new: "if f.client.isReviewDue = true; f.client.isReviewDue || isSame {"
  explore: TestAfterSetup/outdated-empty-answer
- name: staged-record-outlives-a-collection
  file: internal/replication/replica/client.go
  old: "if c.hasOldContribution(imported) {"
  new: "if imported == nil {"
  explore: TestAfterSetup/slow-subscription
- name: switch-start-needs-no-round
  file: internal/replication/replica/server_peers.go
  old: "p.startedAt, s.hasRequests = startedAt, true"
  new: "p.startedAt, s.hasRequests = 0, true"
  explore: TestSmall/switch-restart
- name: join-ignores-unreached-reflectors
  file: internal/replication/replica/client.go
  old: "!slices.Contains(other.readiness.Unreached, f.id)"
  new: "true"
  explore: TestLarge/partitioned-join
- name: staged-records-outlive-their-feed
  file: internal/replication/replica/client_staging.go
  old: "if imported.staging.contributors&f.bit != 0 && ("
  new: "if imported.staging.contributors&f.bit != 0 && f.bit == 0 && ("
  explore: TestSmall/crashes
- name: leave-needs-no-confirmation
  file: internal/replication/replica/client.go
  old: "} else if unproven&f.bit != 0 {"
  new: "} else if unproven&f.bit != 0 && false {"
  explore: TestSmall/leave
- name: overflow-is-not-offered
  file: internal/replication/replica/server_stream.go
  old: "stream.index, stream.eagerIndex, stream.offeredCount = s.log.count, s.log.count, 0"
  new: "stream.index, stream.eagerIndex = s.log.count, s.log.count"
  explore: TestSmall/overflow
- name: receipt-covers-later-changes
  file: internal/replication/replica/server_serials.go
  old: " && number.number < receipt.End"
  new: ""
  explore: TestSmall/receipts
- name: unflushed-reflector-passes-on-its-receipts
  file: internal/replication/replica/server_relays.go
  old: "if !other.source.IsFlushed() {"
  new: "if false {"
  test: internal/reflector TestOnlyAFlushedReflectorPassesOnItsOpeningReceipts
- name: unlogged-change-is-not-offered
  file: internal/replication/replica/server_bursts.go
  old: "u.count++; !isBulk"
  new: "!isBulk"
  explore: TestSmall/overflow
- name: stream-behind-the-floor-is-trusted
  file: internal/replication/replica/watermark.go
  old: "isUnverified := l.watermark < watermark && isOldAddress(record, watermark)"
  new: "isUnverified := false"
  explore: TestLarge/slow-stream
- name: disk-behind-the-floor-is-kept
  file: internal/replication/replica/server_retention.go
  old: "if !slices.ContainsFunc(s.ListVNIs(), hasOld) {"
  new: "if hasOld != nil {"
  explore: TestSmall/collection
- name: switch-behind-the-floor-supplies-records
  file: internal/replication/replica/client_copies.go
  old: "source.unverifiedBelow, source.origin, source.isPartial = c.watermark, imported.getOrigin(), true"
  new: "source.isPartial = true"
  test: internal/edge TestTableThatIsBehindSuppliesItsOldRecordsOnlyAsUnverifiedRecords
- name: switch-behind-the-floor-does-not-sweep
  file: internal/replication/replica/client_staging.go
  old: "!imported.isComplete || !c.reportLacking(now, imported, choice.preferred) {"
  new: "true {"
  explore: TestSmall/collection
- name: scope-awaits-no-reflector
  file: internal/replication/recovery/scope.go
  old: "if awaitsReflector || "
  new: "if "
  explore: TestScopedRounds/forwarded
- name: scope-awaits-no-switch
  file: internal/replication/recovery/scope.go
  old: "return !s.isSkipped && s.offeredAt < flushAt"
  new: "return flushAt == 0"
  explore: TestScopedRounds/only-reflector
- name: scope-ignores-a-switch-offer
  file: internal/replication/recovery/scope.go
  old: "r.findSwitch(t.switches, hasOffer) || "
  new: ""
  explore: TestScopedRounds/only-reflector
- name: scope-ignores-a-reflector-offer
  file: internal/replication/recovery/scope.go
  old: "return hasOffer(asked.source)"
  new: "return false"
  explore: TestScopedRounds/forwarded
- name: scope-survives-a-skipped-reflector
  file: internal/replication/recovery/tracker.go
  old: "if t.abandonScope(r) {"
  new: "if r == nil {"
  explore: TestScopedRounds/skipped
- name: abandoned-scope-is-answered
  file: internal/replication/replica/server_scope.go
  old: "s.moveScopedJoins(shortJoinPriority)"
  new: "s.moveScopedJoins(provenJoinPriority)"
  explore: TestScopedRounds/skipped
- name: scoped-marker-is-answered-without-offers
  file: internal/replication/replica/server_stream.go
  old: "p.offerScope(scope)"
  new: ""
  explore: TestScopedRounds/forwarded
- name: offers-outlive-their-session
  file: internal/replication/recovery/tracker.go
  old: "false, false, nil, s.flushedAt, false"
  new: "false, false, nil, s.offeredAt, false"
  explore: TestScopedRounds/only-reflector
- name: any-answer-counts-as-scoped
  file: internal/replication/replica/client_feeds.go
  old: "st.proven &^= f.bit; !f.readiness.IsComplete && !f.readiness.IsProvisional {"
  new: "st.proven &^= f.bit; true {"
  explore: TestScopedRounds/skipped
- name: lease-never-expires
  file: internal/link/peering/lease.go
  old: "l.stream.at != 0 && !hasEpochEnded && l.IsRecent(now, at)"
  new: "at != 0 && !hasEpochEnded"
  explore: TestLease/renewal
- name: lease-is-renewed-by-a-later-epoch
  file: internal/link/peering/lease.go
  old: "if l.renewal.epoch == l.stream.epoch {"
  new: "if l.stream.epoch = l.renewal.epoch; true {"
  explore: TestLease/large
- name: switch-is-online-on-one-way-packets
  file: internal/link/peering/lease.go
  old: " && now.Sub(startedAt) < l.duration"
  new: ""
  explore: TestLease/renewal
- name: tombstone-admits-a-stream-behind-the-floor
  file: internal/replication/replica/watermark.go
  old: "(!isKnown || record.Supersedes(&current))"
  new: "!isKnown"
  explore: TestAfterSetup/repeated-deletion
- name: rack-expires-early
  file: internal/edge/learning/expiry.go
  old: ">= learner.Config.AddressTimeout+PropagationTime"
  new: ">= learner.Config.AddressTimeout/4"
  focus: aging
  violation: lost_addresses
- name: timeout-keeps-the-known-number
  file: internal/edge/learning/aging.go
  old: "if locationEpochEnd > max(fabric.Timestamp(record.Sequence), record.Revision) {"
  new: "if false {"
  scenario: internal/lab/sim/testdata/earlier-location-after-timeout.yaml
  violation: stale_overrides
- name: timeout-takes-the-present-time
  file: internal/edge/learning/idle_query.go
  old: "min(p.IdleQuery.LocationEpochEnd, latest.Add(p.RequestedAt.Sub(passedAt)-p.IdleQuery.Duration))"
  new: "latest.Add(now.Sub(passedAt))"
  focus: aging
  violation: lost_addresses
- name: stay-of-a-guest-lasts-until-its-detach
  file: internal/rack/idle_time.go
  old: "if locationEpoch.lastsUntilDeletion {"
  new: "if true {"
  test: internal/rack TestLocationEpochOfGuestEndsBeforeItsLastFrame
- name: returned-rack-loses-a-hosted-vm
  file: internal/edge/learning/idle_query.go
  old: "t.hasExpired && !p.IdleQuery.IsAbsent"
  new: "false"
  test: internal/edge TestReturnedRackDeniesAbsentVMAtOnce
- name: removal-withdraws-a-rack-that-has-not-expired
  file: internal/reflector/unattached.go
  old: "r.addresses.expired.Contains(rack) && o.isEveryLinkRemoved(rack)"
  new: "o.isEveryLinkRemoved(rack)"
  test: internal/reflector TestOnlyTheRemovalOfAnExpiredRackWithdrawsItsAddresses
- name: expiry-withdraws-a-rack-that-has-a-link
  file: internal/reflector/unattached.go
  old: "r.addresses.expired.Contains(rack) && o.isEveryLinkRemoved(rack)"
  new: "r.addresses.expired.Contains(rack)"
  test: internal/reflector TestOnlyTheRemovalOfAnExpiredRackWithdrawsItsAddresses
- name: link-of-an-unheard-switch-is-forgotten
  file: internal/edge/feeds/stalelinks.go
  old: "case !fabric.ContainsSorted(heard, link.Switch):"
  new: "case false:"
  test: internal/edge TestLinkThatItsHeardSwitchLacksIsForgotten
- name: link-is-forgotten-before-the-records-arrive
  file: internal/edge/feeds/stalelinks.go
  old: "if stale.isComparing {"
  new: "if false {"
  test: internal/edge TestLinkThatItsHeardSwitchLacksIsForgotten
- name: any-returning-rack-denies-at-once
  file: internal/edge/learning/expiry.go
  old: "if isExpired && isCurrent {"
  new: "if isCurrent {"
  test: internal/edge TestAbsentVMHasItsTimeoutAfterAShortOutage
- name: restarted-switch-answers-without-routes
  file: internal/replication/replica/server_stream.go
  old: "marker.NeedsRoutes = p.server.NeedsRoutes()"
  new: "marker.NeedsRoutes = false"
  scenario: journal/open/join-answer-precedes-mesh-route.yaml
  violation: lost_addresses
- name: offer-outlives-its-incarnation
  file: internal/replication/replica/client_feeds.go
  old: "f.addRequest(vni, repairRequest)"
  new: "_ = vni"
  explore: TestAfterSetup/offer-before-restart
- name: floor-reaches-the-verified-time
  file: internal/replication/replica/server_retention.go
  old: "maxWatermark := storedByAll - 1"
  new: "maxWatermark := storedByAll"
  test: internal/replication/replica TestAbsentReflectorStopsTheWatermarkBelowTheVerifiedTime

# Collection: the evidence on which an old record is removed.
- name: absence-proves-withdrawal-within-a-gap
  file: internal/replication/replica/evidence.go
  old: " && !h.gaps.Contains(fabric.Span{Start: start, End: min(max(start, held.End), h.verifiedAt)})"
  new: ""
  test: internal/replication/replica TestAbsenceProvesWithdrawalOnlyIfTheTableHasHadTheRecord
- name: absence-proves-withdrawal-beyond-the-verified-time
  file: internal/replication/replica/evidence.go
  old: "start <= h.verifiedAt && "
  new: ""
  test: internal/replication/replica TestAbsenceProvesWithdrawalOnlyIfTheTableHasHadTheRecord
- name: late-claim-counts-from-its-claim-time
  file: internal/replication/replica/evidence.go
  old: "start := max(held.Start, record.getClaimTime())"
  new: "start := record.getClaimTime()"
  test: internal/replication/replica TestAbsenceProvesWithdrawalOnlyIfTheTableHasHadTheRecord
- name: switch-ignores-a-late-claim
  file: internal/replication/replica/client_sweep.go
  old: "if claimedAt <= imported.verifiedAt && "
  new: "if false && "
  test: internal/edge TestUnverifiedRecordsStateTheArrivalOfALateClaim
- name: unverified-table-proves-withdrawal
  file: internal/replication/replica/evidence.go
  old: "if h.verifiedAt > watermark {"
  new: "if true {"
  test: internal/replication/replica TestDecisionOnTheOldRecordsOfTheOwnDisk
- name: earlier-claim-replaces-a-suspect
  file: internal/replication/replica/evidence.go
  old: "case current.GetClaimTime() > a.GetClaimTime():"
  new: "case true:"
  test: internal/replication/replica TestUnverifiedRecordRelations
- name: restart-leaves-no-gap
  file: internal/replication/replica/server_retention.go
  old: "lostAt = max(lostAt, p.startedAt)"
  new: "_ = p"
  test: internal/replication/replica TestEachPossibleLossOfADiskLeavesAGap
- name: removal-leaves-no-gap
  file: internal/replication/replica/server_peers.go
  old: "s.retention.tableLostAt = now"
  new: "_ = now"
  test: internal/replication/replica TestEachPossibleLossOfADiskLeavesAGap
- name: own-history-disproves-own-suspects
  file: internal/replication/replica/server_retention.go
  old: " && !s.unverifiedRecords.hasOwnRecords {"
  new: " {"
  test: internal/replication/replica TestDecisionOnTheOldRecordsOfTheOwnDisk
- name: lone-disk-counts-from-its-verified-time
  file: internal/replication/replica/server_restore.go
  old: "if metadata.SavedAt > stored.VerifiedAt.Add(s.config.TombstoneRetention/2) {"
  new: "if false {"
  test: internal/replication/replica TestDecisionOnTheOldRecordsOfTheOwnDisk
- name: unflushed-switch-is-denied
  file: internal/replication/replica/server_unverified.go
  old: "case !p.AcceptsCopies(key.VNI):"
  new: "case true:"
  test: internal/replication/replica TestDecisionOnTheUnverifiedRecordsOfASwitch
- name: pending-record-is-not-offered-as-a-suspect
  file: internal/replication/replica/client.go
  old: "c.revokeConfirmations(imported, ^feedMask(0))"
  new: ""
  test: internal/edge TestTableThatFallsBehindIsOfferedAgain
- name: every-rack-is-retired
  file: internal/replication/replica/server_unverified.go
  old: "s.host.IsRackRetired(record.getRack())"
  new: "true"
  test: internal/replication/replica TestDecisionOnTheOldRecordsOfTheOwnDisk
- name: rack-denies-a-backup
  file: internal/replication/replica/server_unverified.go
  old: " && !known.origin.IsBackup"
  new: ""
  test: internal/replication/replica TestDecisionOnTheOldRecordsOfTheOwnDisk
- name: rack-denies-a-binding
  file: internal/replication/replica/evidence.go
  old: "return false }"
  new: "return true }"
  test: internal/replication/replica TestDecisionOnTheOldRecordsOfTheOwnDisk
- name: rack-denies-before-it-is-asked
  file: internal/replication/replica/server_unverified.go
  old: "rack.answeredAt >= known.askedAt.Add(denialTime)"
  new: "rack.answeredAt != 0"
  test: internal/replication/replica TestRackThatHasLongHadALinkGetsTimeToAnswer
- name: brief-link-denies
  file: internal/replication/replica/server_racks.go
  old: " && answers.flushedAt >= answer.dueAt"
  new: ""
  test: internal/replication/replica TestDecisionOnTheUnverifiedRecordsOfASwitch
- name: rack-denies-a-later-record
  file: internal/replication/replica/server_racks.go
  old: "answeredAt >= max("
  new: "answeredAt >= min(0, "
  test: internal/replication/replica TestDecisionOnTheUnverifiedRecordsOfASwitch
- name: verdict-precedes-the-flush
  file: internal/replication/replica/server_unverified.go
  old: "isFlushed := s.Tracker.HasFlushedSources()"
  new: "isFlushed := true"
  test: internal/replication/replica TestNoDecisionByTimeBeforeEverySourceIsFlushed
- name: stale-suspect-waits-for-no-switch
  file: internal/replication/replica/server_unverified.go
  old: "case known.mayBeStale && "
  new: "case false && "
  test: internal/replication/replica TestUnverifiedRecordFromBeforeAPossibleCollectionWaitsForEverySwitch
- name: stale-copy-is-trusted
  file: internal/replication/replica/server_unverified.go
  old: "p.watermark == 0 ||"
  new: "true ||"
  test: internal/lab/sim TestCollectedAddressDoesNotReturnThroughEmptyReflectors
- name: denial-removes-a-later-claim
  file: internal/replication/replica/client_sweep.go
  old: "return !isDenied || record.getClaimTime() > claimedAt"
  new: "return !isDenied || claimedAt < 0"
  test: internal/edge TestSweepRemovesOnlyWhatAReflectorDenies
- name: returning-switch-is-not-asked-about-unproven-records
  file: internal/replication/replica/server_peers.go
  old: "p.sendUnproven(s.unproven.listSorted())"
  new: "p.sendUnproven(nil)"
  test: internal/replication/replica TestSwitchThatReturnsAfterTheDecisionWithdrawsAnUnprovenRecord
- name: switch-with-evidence-takes-an-unproven-record
  file: internal/replication/replica/client_sweep.go
  old: "case message.IsMerged && "
  new: "case false && "
  test: internal/edge TestUnprovenRecordIsRefusedOnlyByATableThatHasHadIt
- name: switch-denies-an-address-that-it-has
  file: internal/replication/replica/client_sweep.go
  old: "(imported == nil || address.compareWith(&imported.Segment) == relationAbsent) && "
  new: ""
  test: internal/edge TestSwitchDeniesOnlyWhatItsRackHasNotAnnounced
- name: switch-denies-after-a-brief-link
  file: internal/edge/learning/rack_answer.go
  old: "case now.Sub(answer.linkedSince) >= PropagationTime:"
  new: "default:"
  test: internal/edge TestSwitchDeniesOnlyWhatItsRackHasNotAnnounced
- name: failed-link-denies
  file: internal/edge/learning/expiry.go
  old: "isCurrent && l.IsWorking())"
  new: "isCurrent)"
  test: internal/edge TestSwitchDeniesOnlyWhatItsRackHasNotAnnounced
- name: switch-denies-a-backup
  file: internal/replication/replica/server_racks.go
  old: " && !origin.IsBackup"
  new: ""
  test: internal/edge TestSwitchDeniesOnlyWhatItsRackHasNotAnnounced
- name: any-switch-denies-for-a-rack
  file: internal/replication/replica/server_racks.go
  old: "if !p.isReflector && !p.Racks"
  new: "if false && !p.Racks"
  test: internal/replication/replica TestRackDenialCountsOnlyFromASwitchOfThatRack
- name: rack-denial-is-ignored
  file: internal/replication/replica/server_racks.go
  old: "known.isDeniedByRack = true"
  new: "known.isDeniedByRack = false"
  test: internal/replication/replica TestRackDenialCountsOnlyFromASwitchOfThatRack
- name: rack-denial-keeps-an-unproven-record
  file: internal/replication/replica/server_racks.go
  old: "p.server.withdrawUnproven(now, record)"
  new: "_ = now"
  test: internal/lab/sim TestSavedScenariosKeepEveryPromise/deleted-address-returns-from-old-disks.yaml
- name: lost-inquiry-counts-as-answered
  file: internal/replication/replica/server_unverified.go
  old: "case returnedAt > known.repeatedAt:"
  new: "case false:"
  test: internal/replication/replica TestInquiryIsRepeatedForASourceThatHasLostItsSession
- name: frozen-expiry-denies-at-once
  file: internal/edge/learning/expiry.go
  old: "if isExpired && isCurrent {"
  new: "if isExpired {"
  test: internal/lab/sim TestSavedScenariosKeepEveryPromise/timeout-precedes-the-address-timeout.yaml
- name: switch-expires-a-known-link
  file: internal/reflector/expiry.go
  old: "if !isKnown && isConfigured"
  new: "if (true || isKnown) && isConfigured"
  test: internal/reflector TestSwitchRestoresOnlyTheExpiryOfALinkWithoutARecord
- name: timeout-precedes-a-pending-deletion
  file: internal/rack/idle_time.go
  old: " && !rack.vms.isDeletionPending(key)"
  new: ""
  test: internal/lab/sim TestSavedScenariosKeepEveryPromiseUnderOtherTiming/earlier-location-after-timeout
- name: round-ignores-a-suspended-reflector-that-nobody-asks
  file: internal/replication/recovery/mesh.go
  old: "return t.workingMesh"
  new: "return t.openMesh"
  test: internal/replication/recovery TestAnswerWaitsForTheSwitchesOnlyIfNobodyAsksTheSuspendedReflector
- name: scope-ignores-the-backlog-of-a-switch
  file: internal/replication/replica/server_scope.go
  old: "p.promoteOffers(vni)"
  new: ""
  test: internal/reflector TestScopeOvertakesTheBacklogOfASwitchAndLargeTablesComeLast
- name: replay-replaces-the-offers-to-a-restarted-reflector
  file: internal/replication/replica/server_restore.go
  old: " && p.source.IsFirstSession()"
  new: ""
  test: internal/reflector TestFirstReplayReplacesTheOffersOfLoggedRoutes
- name: return-round-ignores-omissions
  file: internal/replication/recovery/round.go
  old: "t.recordOmissions(r)"
  new: ""
  test: internal/lab/sim TestSavedScenariosKeepEveryPromise/join-skips-side-between-two-partitions.yaml
- name: relay-keeps-a-date-from-before-a-step-back
  file: internal/edge/learning/last_seen.go
  old: "step, resampledAt := own.GetStepBack()"
  new: "step, resampledAt := time.Duration(0), now"
  test: internal/edge/learning TestRelayOfAnUnknownSiblingIsDatedBackByTheLastStepBack
- name: restored-vm-claims-before-a-notice
  file: internal/edge/learning/learn.go
  old: " && !t.awaitsRackDecision(&seen, &record)"
  new: ""
  test: internal/edge TestRestoredVMTakesNoAddressBeforeItsRackAnswersANotice
- name: denial-leaves-no-tombstone
  file: internal/replication/replica/server_unverified.go
  old: " || len(known.holders) > 0)"
  new: ")"
  test: internal/replication/replica TestRecordThatARackHasDeniedDoesNotReturnFromACurrentTable
- name: denial-waits-for-no-switch
  file: internal/replication/replica/server_unverified.go
  old: "len(unverified.denied) == 0 || !unverified.server.retention.hasMeshHeardSwitches()"
  new: "len(unverified.denied) == 0"
  test: internal/replication/replica TestHolderLearnsOfARacksDenialOnceEverySwitchIsHeard

# Partial tables
- name: repair-omits-the-resolved-keys
  file: internal/replication/replica/client_partial.go
  old: "f.transport.Send(&wire.Selection{Keys: imported.listKeys()})"
  new: "f.transport.Send(&wire.Selection{Keys: wire.Keys{VNI: vni}})"
  focus: on_demand
  violation: final_mismatches
- name: change-adds-no-hosting-rack
  file: internal/replication/replica/client_lookups.go
  old: "partial.hosting.add(listing, record.Rack)"
  new: "_ = listing"
  focus: on_demand
  violation: final_mismatches
- name: filter-omits-the-keys-of-lookups
  file: internal/replication/replica/server_lookups.go
  old: "partial.addToFilter(keys, &found)"
  new: "_ = keys"
  focus: on_demand
  violation: final_mismatches
- name: absent-feed-misses-a-resolved-key
  file: internal/replication/replica/client_lookups.go
  old: "case f.isUsable():"
  new: "case !f.isUsable():"
  test: internal/lab/sim TestReturningFeedIsAskedForMissedKeys
- name: closed-session-loses-its-lookups
  file: internal/replication/replica/client_feeds.go
  old: "f.requests.requeueSent()"
  new: "f.requests = keyRequests{}"
  test: internal/lab/sim TestReturningFeedIsAskedForMissedKeys
- name: too-many-missed-keys-are-dropped
  file: internal/replication/replica/client_requests.go
  old: "f.addRequest(keys.VNI, repairRequest)"
  new: "_ = imported"
  test: internal/lab/sim TestReturningFeedIsAskedForMissedKeys
- name: lookup-needs-no-coverage
  file: internal/replication/replica/client_lookups.go
  old: "if !c.isCovered(l.answered) {"
  new: "if l.answered == 0 {"
  test: internal/lab/sim TestLookupAwaitsBothSidesOfAPartition
- name: asked-switch-does-not-learn
  file: internal/replication/replica/client_sweep.go
  old: "f.needsRoutes = f.needsRoutes || !c.hasBeenComplete"
  new: "_ = f.needsRoutes"
  scenario: internal/lab/sim/testdata/restarted-switch-is-asked-without-fabric-time.yaml
  violation: stale_overrides
- name: asked-switch-gets-no-fabric-time
  file: internal/replication/replica/server_unverified.go
  old: " || s.unverifiedRecords.hasAskedSwitch"
  new: ""
  scenario: internal/lab/sim/testdata/restarted-switch-is-asked-without-fabric-time.yaml
  violation: stale_overrides
- name: inherited-records-are-no-copy
  file: internal/replication/replica/client_partial.go
  old: "c.left.add(imported, inherited)"
  new: "_ = inherited"
  scenario: internal/lab/sim/testdata/on-demand-switch-drops-the-only-copy.yaml
  violation: stale_overrides
- name: starting-switch-counts-as-informed
  file: internal/rack/lag.go
  old: "changed.isStarting && changed.session.IsUp()"
  new: "isNewLink"
  test: internal/rack TestRackAnnouncesToASwitchThatWasStartingWhileASiblingServed

# Routing
- name: router-takes-the-network-of-the-destination
  file: internal/edge/irb/router.go
  old: "\tvar addresses packet.AddressPair\n"
  new: "\tvar addresses packet.AddressPair\nfor tenant := range r.Tenants.All() { if _, rack := tenant.ResolveIP(destination.As16()); rack != fabric.NoRack { q.network = r.findNetwork(origin{vni: tenant.VNI()}) } }\n"
  scenario: internal/lab/sim/testdata/packets-for-other-networks.yaml
  violation: tenant_leaks

# The vote on network calls
- name: lower-ballot-is-promised
  file: internal/replication/voting/acceptor.go
  old: "order < 0 || order == 0 &&"
  new: "order < 0 && request.Kind == KindAccept || order == 0 &&"
  test: internal/replication/voting TestRandomSchedulesAreLinearizable
- name: lower-ballot-is-accepted
  file: internal/replication/voting/acceptor.go
  old: "order < 0 || order == 0 &&"
  new: "order <= 0 &&"
  test: internal/replication/voting TestRandomSchedulesAreLinearizable
- name: ballot-is-promised-twice
  file: internal/replication/voting/acceptor.go
  old: "order < 0 || order == 0 && request.Kind == KindPrepare"
  new: "order < 0"
  test: internal/replication/voting TestBallotIsPromisedOnce
- name: vote-precedes-its-commit
  file: internal/replication/voting/member.go
  old: "if unsent.position != 0 &&"
  new: "if unsent.Kind == KindState &&"
  test: internal/replication/voting TestRandomSchedulesAreLinearizable
- name: member-set-is-shown-before-its-commit
  file: internal/replication/voting/member.go
  old: "if unsent.position != 0 &&"
  new: "if unsent.position != 0 && unsent.Kind != KindState &&"
  test: internal/replication/voting TestStateIsShownAfterItsCommitAndInItsSession
- name: empty-disk-votes-at-once
  file: internal/replication/voting/acceptor.go
  old: "state.Members) && member.canVote()"
  new: "state.Members)"
  test: internal/replication/voting TestRandomSchedulesAreLinearizable
- name: vote-in-another-member-set
  file: internal/replication/voting/acceptor.go
  old: "request != nil && slices.Equal(request.Members, state.Members)"
  new: "request != nil"
  test: internal/replication/voting TestNoVoteInAnotherMemberSet
- name: state-is-shown-to-another-member-set
  file: internal/replication/voting/acceptor.go
  old: "p.isQueryDue && slices.Equal(query.Members, state.Members)"
  new: "p.isQueryDue"
  test: internal/replication/voting TestNoVoteInAnotherMemberSet
- name: state-of-an-earlier-query-counts
  file: internal/replication/voting/acceptor.go
  old: "state.IsVoter || message.Ballot.Number != member.queryNumber"
  new: "state.IsVoter"
  test: internal/replication/voting TestStateOfAnEarlierQueryIsIgnored
- name: quorum-confirms-the-member-set
  file: internal/replication/voting/acceptor.go
  old: "len(member.ListUnconfirmed()) == 0"
  new: "2*len(member.ListUnconfirmed()) < len(state.Members)"
  test: internal/replication/voting TestRandomSchedulesAreLinearizable
- name: new-voter-ignores-promises
  file: internal/replication/voting/acceptor.go
  old: "true, getHigherBallot(state.Promised, message.Known)"
  new: "true, state.Promised"
  test: internal/replication/voting TestRandomSchedulesAreLinearizable
- name: new-voter-ignores-proposals
  file: internal/replication/voting/acceptor.go
  old: "if message.Proposal.Ballot.Compare(state.Accepted.Ballot) > 0 {"
  new: "if false {"
  test: internal/replication/voting TestRandomSchedulesAreLinearizable
- name: voter-stays-in-a-new-member-set
  file: internal/replication/voting/member.go
  old: "member.state.Members, member.state.IsVoter = members, false"
  new: "member.state.Members = members"
  test: internal/replication/voting TestNoVoteInAnotherMemberSet
- name: answer-outlives-its-session
  file: internal/replication/voting/member.go
  old: "p.query, p.isQueryDue, p.request, p.outbox = nil, false, nil, nil"
  new: "p.query, p.isQueryDue, p.request = nil, false, nil"
  test: internal/replication/voting TestStateIsShownAfterItsCommitAndInItsSession
- name: either-half-is-a-quorum
  file: internal/replication/voting/member.go
  old: "count > 1 && isIncluded(members[0])"
  new: "count > 1"
  test: internal/replication/voting TestRandomSchedulesAreLinearizable
- name: proposer-adopts-nothing
  file: internal/replication/voting/proposer.go
  old: "if vote.Proposal.Ballot.Compare(round.adopted.Ballot) > 0 {"
  new: "if false {"
  test: internal/replication/voting TestRandomSchedulesAreLinearizable
- name: vote-of-an-earlier-round-counts
  file: internal/replication/voting/proposer.go
  old: "round == nil || vote.Ballot != round.request.Ballot"
  new: "round == nil"
  test: internal/replication/voting TestRandomSchedulesAreLinearizable
- name: batch-is-planned-twice
  file: internal/replication/voting/proposer.go
  old: "if !isPlanned && len(requests)"
  new: "if _ = isPlanned; len(requests)"
  test: internal/replication/voting TestRandomSchedulesAreLinearizable

# The release of a VNI
- name: removal-awaits-no-node
  file: internal/reflector/removals.go
  old: "return !table.IsConfirmed(record) })"
  new: "return table == nil })"
  test: internal/lab/sim TestReusedVNILeaksNothing
- name: removal-awaits-no-switch
  file: internal/reflector/removals.go
  old: "tracker.getAnsweredID(tracker.listSwitches())"
  new: "tracker.roundID"
  test: internal/lab/sim TestReusedVNILeaksNothing
- name: switch-answers-before-every-reflector-has-the-removal
  file: internal/reflector/removals.go
  old: "removal.finalID = service.markers.getNextID()"
  new: "removal.finalID = removal.firstID"
  test: internal/reflector TestRemovalAwaitsEveryReflectorAndItsSwitches
- name: delegated-offer-needs-no-flush
  file: internal/replication/replica/delegation.go
  old: "d.holder.source.IsFlushedSince(d.receivedAt)"
  new: "d.holder.source.IsFlushed()"
  test: internal/reflector TestDelegatedOfferWaitsForALaterFlushOfItsHolder
- name: refined-answer-ends-before-its-ranges
  file: internal/replication/replica/answers.go
  old: "if t.hasRefined {"
  new: "if false {"
  test: internal/replication/replica TestRecoveryAwaitsTheRefinedRanges
- name: recovery-ignores-the-backlog
  file: internal/replication/replica/backlog.go
  old: "return batch.generation < generation })"
  new: "return false })"
  test: internal/replication/replica TestFlushAwaitsTheBacklogOfOffers
- name: feed-with-missed-keys-is-synchronized
  file: internal/replication/replica/client_requests.go
  old: "return f.requests.missedCount > 0"
  new: "return false"
  test: internal/replication/replica TestFeedWithMissedKeysIsNotSynchronizedAndVerifiesNoPartialTable
- name: filter-outlives-its-subscription
  file: internal/replication/replica/server_filters.go
  old: " || !p.subscriptions.contains(segment.ordinal) {"
  new: " {"
  test: internal/replication/replica TestFilterEndsUnlessItsTenantSegmentIsFollowed
- name: receipts-after-an-unrequested-flush-are-inherited
  file: internal/replication/replica/server_peers.go
  old: "p.relays.offer.isReceived, p.relays.offer.isRequested = false, false"
  new: "p.relays.offer.isRequested = false"
  test: internal/reflector TestReceiptsAfterAnUnrequestedFlushAreNotInherited
- name: receipts-after-a-requested-flush-are-inherited
  file: internal/replication/replica/server_peers.go
  old: "p.relays.offer.isReceived, p.relays.offer.isRequested = false, false"
  new: "p.relays.offer.isReceived = false"
  test: internal/reflector TestOtherOffersAreRequestedWithTheReceiptsOfTheFirstFlushedPeer
- name: live-floor-replaces-a-tombstone
  file: internal/edge/feeds/floors.go
  old: " && (floor.IsWithdrawn() || !record.IsWithdrawn())"
  new: ""
  test: internal/edge TestRestartedSwitchTakesNoOlderLocation
- name: marker-is-answered-without-the-end-marker
  file: internal/edge/links/endmarker.go
  old: " && openQuery == 0"
  new: ""
  test: internal/edge TestAnswerToMarkerOutlastsPauseOfAnnouncements
- name: join-of-a-forgotten-table-awaits-no-skip
  file: internal/replication/replica/client_provisional.go
  old: "return isLeft || vni <= joins.highestStartVNI"
  new: "return isLeft"
  test: internal/lab/sim TestJoinOfAForgottenTenantSegmentWaitsOnlyForTheSkip
