# Each mutant replaces the only occurrence of old in file by new. Random simulation must then raise violation.
# The scenarios come from the default distribution, from focus, or from the file scenario under other seeds.

# Forwarding
- name: broadcast-names-its-source-rack
  file: internal/edge/broadcast.go
  old: "} else if rack.id != p.SourceRack {"
  new: "} else {"
  violation: echoes
- name: ingress-delivers-besides-the-forwarder
  file: internal/edge/broadcast.go
  old: "s.nameRack(p, rack, selected.via, selected.via != elected && !selected.isRelay)"
  new: "s.nameRack(p, rack, selected.via, selected.via != elected && !selected.isRelay); if selected.via != elected { s.nameRack(p, rack, elected, true) }"
  violation: duplicates
- name: redirection-is-not-marked
  file: internal/edge/unicast.go
  old: "s.config.RouterID, p.Ingress != s.config.RouterID, false"
  new: "s.config.RouterID, false, false"
  violation: loops
- name: redirection-returns-to-the-ingress
  file: internal/edge/unicast.go
  old: "m.isNextHop && m.id != ingress && m.remote"
  new: "m.isNextHop && m.remote"
  violation: loops
- name: cut-off-switch-drops-tunneled-packets
  file: internal/edge/unicast.go
  old: "case p.Rack == p.SourceRack:"
  new: "case p.Rack == p.SourceRack || !s.isOnline && p.Ingress != s.config.RouterID:"
  violation: isolated_drops
- name: delivery-changes-the-tenant-segment
  file: internal/edge/unicast.go
  old: "s.deliver(l, p.VNI, p.Frame)"
  new: "s.deliver(l, p.VNI+1, p.Frame)"
  violation: late_failovers

# Election
- name: election-prefers-the-lowest-weight
  file: internal/fabric/election.go
  old: "return weight > otherWeight ||"
  new: "return weight < otherWeight ||"
  violation: final_mismatches
- name: election-digest-omits-the-tenant-segment
  file: internal/fabric/election.go
  old: "binary.BigEndian.PutUint32(input[:], uint32(vni))"
  new: "binary.BigEndian.PutUint32(input[:], 0)"
  violation: final_mismatches

# Learning and the clock wait
- name: no-clock-wait-before-a-claim
  file: internal/edge/learn.go
  old: "shortfall := t.getShortfall(&seen, &record)"
  new: "shortfall := time.Duration(0)"
  violation: stale_overrides
- name: claim-increments-the-known-number
  file: internal/edge/learn.go
  old: "sequence := max(fabric.Sequence(seen.seenAt), record.Sequence+1)"
  new: "sequence := record.Sequence + 1"
  violation: stale_overrides
- name: late-announcement-takes-the-known-number
  file: internal/edge/learn.go
  old: "claim.Mobility = record.Mobility"
  new: "claim.Mobility, claim.Sequence = record.Mobility, max(claim.Sequence, record.Sequence)"
  violation: stale_overrides
- name: managed-deletion-is-a-location
  file: internal/edge/learn.go
  old: "claim.Withdraw(s.clock.Read(now), false)"
  new: "claim.IP = 0"
  violation: final_mismatches
- name: aging-withdraws-at-half-the-timeout
  file: internal/edge/aging.go
  old: "remaining = t.startedAt.Add(s.config.AddressTimeout + agingReplyTimeout).Sub(now)"
  new: "remaining = t.startedAt.Add(s.config.AddressTimeout / 2).Sub(now)"
  focus: aging
  violation: lost_addresses
- name: aging-never-withdraws
  file: internal/edge/aging.go
  old: "tombstone.Withdraw(s.clock.Read(now), true)"
  new: "tombstone.WithdrawnAt = 0"
  violation: final_mismatches

# Table merge
- name: last-record-wins
  file: internal/table/segment.go
  old: "if !address.Supersedes(&existing) {"
  new: "if *address == existing || address.Sequence == existing.Sequence && !address.Supersedes(&existing) {"
  violation: stale_overrides
- name: location-beats-its-own-tombstone
  file: internal/fabric/records.go
  old: "return address.IsWithdrawn()\n"
  new: "return !address.IsWithdrawn()\n"
  violation: final_mismatches
- name: tombstone-beats-a-later-location
  file: internal/fabric/records.go
  old: "case address.Sequence != other.Sequence:"
  new: "case address.Sequence != other.Sequence && (!address.IsWithdrawn() || other.IsWithdrawn()):"
  violation: lost_addresses
- name: attachment-state-beats-its-number
  file: internal/fabric/records.go
  old: "cmp.Compare(attachment.Sequence, other.Sequence),"
  new: "cmp.Compare(attachment.State, other.State), cmp.Compare(attachment.Sequence, other.Sequence),"
  violation: late_withdrawals
