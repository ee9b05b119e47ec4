package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
)

// propagationTime is the promised limit for an attachment change to reach every switch.
const propagationTime = 500 * time.Millisecond

// ErrRefused is in the error of a change that would harm the fabric.
var ErrRefused = errors.New("refused")

// Drain applies request to target. For a switch it returns once a reflector has the new state and
// the other switches have had propagationTime to follow. A reflector's switches get feedTimeout to leave it.
func (f *Fabric) Drain(ctx context.Context, target *Node, request admin.DrainRequest, feedTimeout time.Duration) (admin.DrainResult, error) {
	result, err := f.requestDrain(ctx, target, request)
	if err != nil {
		return result, err
	}
	return result, f.waitForDrain(ctx, target, request, feedTimeout)
}

func (f *Fabric) waitForDrain(ctx context.Context, target *Node, request admin.DrainRequest, feedTimeout time.Duration) error {
	if !request.IsDrained {
		return sleepFor(ctx, propagationTime)
	}
	if target.Role == admin.RoleReflector {
		return f.finishReflectorDrain(ctx, target, request.IsForced, feedTimeout)
	}
	if request.IsForced {
		// A switch without a reflector advertises nothing, so the wait could only time out.
		if status, err := AskNode(ctx, f, target, (*admin.Client).GetStatus); err == nil && !status.IsServing {
			return nil
		}
	}
	source, err := f.SelectSource(ctx)
	// The first answer has every rack, and the later ones only those that are still up.
	var racks []fabric.RackID
	if request.Rack != fabric.NoRack {
		racks = append(racks, request.Rack)
	}
	for deadline := time.Now().Add(f.Timeout); err == nil; {
		var segments []node.EthernetSegmentInfo
		if segments, err = AskNode(ctx, f, source, admin.ListRacks(racks...)); err != nil {
			break
		}
		racks = nil
		for _, segment := range segments {
			if slices.ContainsFunc(segment.Members, func(member node.MemberInfo) bool {
				return member.Switch == target.RouterID && member.State == fabric.LinkUp.String()
			}) {
				racks = append(racks, segment.Rack)
			}
		}
		if len(racks) == 0 {
			return sleepFor(ctx, propagationTime)
		}
		if err = sleepFor(ctx, 2*pollInterval); time.Now().After(deadline) {
			err = fmt.Errorf("%s still has the link up after %v", source.Name, f.Timeout)
		}
	}
	return fmt.Errorf("%s is drained, but other switches may still use it: %w", target.Name, err)
}

// requestDrain repeats a request that is refused for a rack's last link during propagationTime, because
// target may not have heard yet of a sibling's link that has just come up.
func (f *Fabric) requestDrain(ctx context.Context, target *Node, request admin.DrainRequest) (admin.DrainResult, error) {
	for deadline := time.Now().Add(propagationTime); ; {
		result, err := AskNode(ctx, f, target, admin.SetDrain.Bind(request))
		if err == nil {
			return result, nil
		}
		_, racks, isLastLink := strings.Cut(err.Error(), admin.LastLinkMessage)
		if !isLastLink {
			return result, err
		}
		if time.Now().After(deadline) {
			return result, fmt.Errorf("%w: %s has the last active link%s; --force drains it anyway", ErrRefused, target.Name, racks)
		}
		if err := sleepFor(ctx, pollInterval); err != nil {
			return result, err
		}
	}
}

func newLastReflectorError(switchName string, target *Node) error {
	return fmt.Errorf("%w: %s has no other reflector to use; --force drains %s anyway", ErrRefused, switchName, target.Name)
}

// finishReflectorDrain waits until no switch has target as its active feed. Unless isForced, it undoes
// the drain if a switch still does after timeout.
func (f *Fabric) finishReflectorDrain(ctx context.Context, target *Node, isForced bool, timeout time.Duration) error {
	for deadline := time.Now().Add(timeout); ; {
		if err := sleepFor(ctx, propagationTime); err != nil {
			return err
		}
		peers, err := AskNode(ctx, f, target, (*admin.Client).GetPeers)
		index := slices.IndexFunc(peers, func(peer node.PeerInfo) bool { return peer.Role == string(admin.RoleSwitch) && peer.IsActive })
		switch isLate := time.Now().After(deadline); {
		case index < 0 || isLate && isForced:
			return err
		case isLate:
			_, err = AskNode(ctx, f, target, admin.SetDrain.Bind(admin.DrainRequest{}))
			return errors.Join(newLastReflectorError(f.GetName(peers[index].RouterID), target), err)
		}
	}
}

// Duplicate is an address that is alive in several racks.
type Duplicate struct {
	fabric.Key
	Racks []fabric.RackID `json:"racks"`
	// ReclaimCount is the highest count on any switch.
	ReclaimCount int `json:"reclaims"`
	// KeptRack is zero unless the address is frozen.
	KeptRack fabric.RackID `json:"frozen_at_rack"`
	// Switches lists the switches that report it.
	Switches []string `json:"switches"`
}

// ListDuplicates asks every switch, since no other node detects duplicates. With an error the list
// holds what the other switches answered.
func (f *Fabric) ListDuplicates(ctx context.Context) ([]Duplicate, error) {
	answers, _ := AskNodes(ctx, f, f.ListNodes(admin.RoleSwitch, ""), admin.ListDuplicates.Bind(admin.Empty{}))
	duplicates, indexes := []Duplicate{}, map[fabric.Key]int{}
	for _, answer := range answers {
		for _, reported := range answer.Result {
			if _, isListed := indexes[reported.Key]; !isListed {
				indexes[reported.Key], duplicates = len(duplicates), append(duplicates, Duplicate{Key: reported.Key})
			}
			merged := &duplicates[indexes[reported.Key]]
			merged.Racks = slices.Compact(slices.Sorted(slices.Values(append(merged.Racks, reported.Rack, reported.OtherRack))))
			merged.ReclaimCount, merged.Switches = max(merged.ReclaimCount, reported.ReclaimCount), slices.Compact(append(merged.Switches, answer.Node))
			if reported.IsFrozen {
				merged.KeptRack = reported.OtherRack
			}
		}
	}
	slices.SortFunc(duplicates, func(left, right Duplicate) int { return left.Compare(right.Key) })
	return duplicates, DescribeUnanswered(answers)
}

// FreezeDuplicate makes keptRack the only rack that advertises the duplicate key, or clears it if
// keptRack is fabric.NoRack. A key.VNI of zero matches any tenant segment.
func (f *Fabric) FreezeDuplicate(ctx context.Context, key fabric.Key, keptRack fabric.RackID) (*Duplicate, error) {
	duplicates, err := f.ListDuplicates(ctx)
	duplicates = slices.DeleteFunc(duplicates, func(other Duplicate) bool { return other.MAC != key.MAC || other.VNI != cmp.Or(key.VNI, other.VNI) })
	if len(duplicates) == 0 {
		return nil, errors.Join(fmt.Errorf("duplicate %v %w", key.MAC, ErrNotFound), err)
	}
	duplicate := &duplicates[0]
	if len(duplicates) > 1 {
		return nil, fmt.Errorf("%v is a duplicate in %d tenant segments: give --vni", key.MAC, len(duplicates))
	}
	if keptRack != fabric.NoRack && !slices.Contains(duplicate.Racks, keptRack) {
		return nil, fmt.Errorf("%v is not in rack %d: expected one of %v", key.MAC, keptRack, duplicate.Racks)
	}
	source, err := f.SelectSource(ctx)
	if err != nil {
		return nil, err
	}
	switches, err := f.ListRackSwitches(ctx, source, duplicate.Racks...)
	if err != nil {
		return nil, err
	}
	request := admin.FreezeRequest{Key: duplicate.Key, Racks: duplicate.Racks, KeptRack: keptRack}
	if _, err := AskNodes(ctx, f, switches, admin.FreezeAddress.Bind(request)); err != nil {
		return nil, fmt.Errorf("not every switch of the racks %v applied the change: %w", duplicate.Racks, err)
	}
	duplicate.KeptRack = keptRack
	return duplicate, nil
}
