package daemon

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/reflector"
	"bilvane.example/evpn/internal/replication/table"
)

// withdrawalCommitTimeout bounds the wait of a repair for the disk. A repair must also work on one that is failing.
const withdrawalCommitTimeout = time.Second

func (process *process) handleRetirement(machine *reflector.Reflector) {
	admin.Handle(process.admin, api.Retire, func(ctx context.Context, request api.RetireRequest) (api.RetireResult, error) {
		result, err := process.retire(ctx, machine, request)
		if err == nil && !request.IsDryRun {
			process.commitWithdrawals(ctx, machine)
		}
		return result, err
	})
	admin.Handle(process.admin, api.ForgetAddress, func(ctx context.Context, request api.ForgetRequest) (api.Empty, error) {
		_, err := callOnLoop(process, func(now fabric.Instant) (api.Empty, error) {
			return api.Empty{}, process.forgetAddress(now, machine, request)
		})
		if err == nil {
			process.commitWithdrawals(ctx, machine)
		}
		return api.Empty{}, err
	})
}

// commitWithdrawals precedes the response, because no switch repeats these withdrawals after a crash.
func (process *process) commitWithdrawals(ctx context.Context, machine *reflector.Reflector) {
	ctx, cancel := context.WithTimeout(ctx, withdrawalCommitTimeout)
	defer cancel()
	checkpoint, err := callOnLoop(process, func(now fabric.Instant) (*reflector.Checkpoint, error) {
		return machine.StartCheckpoint(now, true, nil), nil
	})
	if err == nil {
		err = process.waitForCheckpoint(ctx, machine, checkpoint)
	}
	if err != nil {
		process.environment.Logger.Warn("withdrawals not yet on disk", "error", err)
	}
}

func (process *process) forgetAddress(now fabric.Instant, machine *reflector.Reflector, request api.ForgetRequest) error {
	info, isKnown := machine.GetAddress(request.Key)
	if isKnown && !info.IsWithdrawn() {
		if info.Sequence > request.Sequence {
			return fmt.Errorf("%v has a later record in rack %d, with sequence %d", request.MAC, info.Rack, info.Sequence)
		}
		process.environment.Logger.Info("address forgotten", "vni", request.VNI, "mac", request.MAC, "rack", info.Rack)
		machine.WithdrawAddress(now, info.Address)
		// A switch of the rack keeps the bindings if the VM still answers, and otherwise lets them time out.
		if !slices.ContainsFunc(info.Members, func(member api.MemberInfo) bool { return member.IsReachable }) {
			machine.WithdrawUnusedBindings(now, machine.GetTable(info.VNI), func(binding *fabric.Binding) bool { return binding.MAC == info.MAC })
		}
	}
	return nil
}

func (process *process) retire(ctx context.Context, machine *reflector.Reflector, request api.RetireRequest) (result api.RetireResult, err error) {
	isInvalid := func(rack fabric.RackID) bool { return rack == fabric.NoRack || rack > fabric.MaxRackID }
	if slices.ContainsFunc(request.Links, func(link api.LinkID) bool { return isInvalid(link.Rack) || link.Switch == 0 }) {
		return result, fmt.Errorf("links is %v: expected a switch, and a rack from 1 to %d, in each", request.Links, fabric.MaxRackID)
	}
	if slices.ContainsFunc(request.Racks, isInvalid) {
		return result, fmt.Errorf("racks is %v: expected IDs from 1 to %d", request.Racks, fabric.MaxRackID)
	}
	result.AttachmentCount, err = callOnLoop(process, func(now fabric.Instant) (int, error) {
		if !machine.GetStatus(now).IsServing && !request.KeepsAddresses {
			return 0, errors.New("the reflector is catching up, so it cannot tell which switches work")
		}
		links, err := listRetiredLinks(addUnrecordedLinks(machine, request.Links), request)
		for index := 0; !request.IsDryRun && index < len(links); index++ {
			machine.RemoveAttachment(now, links[index].Rack, links[index].Switch)
		}
		for index := 0; err == nil && !request.IsDryRun && !request.KeepsAddresses && index < len(request.Racks); index++ {
			machine.WithdrawPrefixes(now, request.Racks[index])
		}
		return len(links), err
	})
	if err == nil && len(request.Racks) > 0 && !request.KeepsAddresses {
		var racks table.RackSet
		for _, rack := range request.Racks {
			racks.Add(rack)
		}
		err = process.scanTablesAt(ctx, machine, 0, func(now fabric.Instant, segment *table.Segment) bool {
			for _, record := range segment.AppendAtRacks(nil, &racks) {
				if record.IsWithdrawn() {
					continue
				}
				if result.AddressCount++; !request.IsDryRun {
					machine.WithdrawAddress(now, record)
				}
			}
			if !request.IsDryRun {
				machine.WithdrawUnusedBindings(now, segment, func(binding *fabric.Binding) bool { return racks.Contains(binding.Rack) })
			}
			return true
		})
	}
	if !request.IsDryRun && result != (api.RetireResult{}) {
		process.environment.Logger.Info("retired", "racks", request.Racks, "switches", request.Switches, "addresses", result.AddressCount, "attachments", result.AttachmentCount)
	}
	return result, err
}

// addUnrecordedLinks returns the Ethernet segments of machine, and one for each of links of which it has no record.
func addUnrecordedLinks(machine *reflector.Reflector, links []api.LinkID) []api.EthernetSegmentInfo {
	segments := machine.GetEthernetSegments()
	for _, link := range links {
		if !machine.HasAttachment(link.Rack, link.Switch) {
			member := api.MemberInfo{Switch: link.Switch, State: fabric.LinkDown.String(), IsReachable: machine.IsSwitchReachable(link.Switch)}
			segments = append(segments, api.EthernetSegmentInfo{Rack: link.Rack, Members: []api.MemberInfo{member}})
		}
	}
	return segments
}

// listRetiredLinks leaves out the links of reachable switches, which only their own configuration removes.
func listRetiredLinks(segments []api.EthernetSegmentInfo, request api.RetireRequest) (links []api.LinkID, err error) {
	for _, segment := range segments {
		for _, member := range segment.Members {
			isRetiredRack, isRetiredSwitch := slices.Contains(request.Racks, segment.Rack), slices.Contains(request.Switches, member.Switch)
			switch {
			case isRetiredSwitch && member.IsReachable:
				return nil, fmt.Errorf("a reflector still hears switch %v: drain it and stop it first", member.Switch)
			case isRetiredRack && member.IsReachable && member.State != fabric.LinkDown.String():
				return nil, fmt.Errorf("rack %d still has a working link to switch %v: migrate its VMs and stop its process first", segment.Rack, member.Switch)
			case (isRetiredRack || isRetiredSwitch) && !member.IsReachable:
				links = append(links, api.LinkID{Rack: segment.Rack, Switch: member.Switch})
			}
		}
	}
	return links, nil
}
