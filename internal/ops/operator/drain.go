package operator

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
)

const (
	// propagationTime is the promised limit for an attachment change to reach every switch.
	propagationTime = 500 * time.Millisecond
	// minConfirmationTimeout leaves time to ask every switch of a large fabric more than once.
	minConfirmationTimeout = 10 * time.Second
	// relayTestTime is how long a drained switch must pass no frame between two others, within minRelayTimeout or longer.
	relayTestTime, minRelayTimeout = propagationTime / 2, 5 * time.Second
)

// Drain applies request to target. For a switch it returns propagationTime after the other switches and the racks
// have followed. A reflector's switches get feedTimeout to leave it. After ErrRefused, target is as it was before.
func (f *Fabric) Drain(ctx context.Context, target *Node, request api.DrainRequest, feedTimeout time.Duration) (result api.DrainResult, err error) {
	wasDrained, err := f.isDrained(ctx, target, request.Rack)
	if err == nil {
		result, err = f.requestDrain(ctx, target, request)
	}
	switch {
	case err != nil:
		return result, err
	case !request.IsDrained:
		return result, sleepFor(ctx, propagationTime)
	case target.Role == api.RoleReflector:
		err = f.waitForFeeds(ctx, target, request.IsForced, feedTimeout)
	default:
		if err = f.waitForSwitches(ctx, target, request); err == nil && !request.IsForced {
			// The rack's other link may have failed meanwhile, or have been drained at the same time.
			_, err = f.requestDrain(ctx, target, request)
		}
	}
	switch {
	case errors.Is(err, ErrRefused) && !wasDrained:
		return result, errors.Join(err, f.undoDrain(ctx, target, request.Rack, request.IsTemporary))
	case err != nil && !errors.Is(err, ErrRefused):
		return result, fmt.Errorf("%s is drained, but other nodes may still use it: %w", target.Name, err)
	}
	return result, err
}

// isDrained concerns the whole of target if rack is fabric.NoRack, and otherwise only its link to rack.
func (f *Fabric) isDrained(ctx context.Context, target *Node, rack fabric.RackID) (bool, error) {
	expected := api.Reason{Kind: api.ReasonLinkDrained, Rack: rack}
	if rack == fabric.NoRack {
		expected.Kind = api.ReasonDrained
	}
	status, err := AskNode(ctx, f, target, (*client.Client).GetStatus)
	return slices.Contains(status.Reasons, expected), err
}

func hasDrain(reasons []api.Reason) bool {
	return slices.ContainsFunc(reasons, isDrainReason)
}

func isDrainReason(reason api.Reason) bool {
	return reason.Kind == api.ReasonDrained || reason.Kind == api.ReasonLinkDrained
}

// undoDrain also runs once ctx has ended, and repeats its request while target restarts. With isTemporary,
// it keeps a drain that an operator has requested since.
func (f *Fabric) undoDrain(ctx context.Context, target *Node, rack fabric.RackID, isTemporary bool) error {
	request := api.DrainRequest{Rack: rack, IsTemporary: isTemporary}
	err := waitUntil(context.WithoutCancel(ctx), f.Timeout, func(ctx context.Context) error {
		_, err := AskNode(ctx, f, target, client.Bind(api.SetDrain, request))
		return err
	})
	switch {
	case err == nil:
		return nil
	case rack == fabric.NoRack:
		return fmt.Errorf("%s may stay drained until 'evpn undrain %[1]s': %w", target.Name, err)
	}
	return fmt.Errorf("a link of %s may stay drained until 'evpn undrain %[1]s --rack %d': %w", target.Name, rack, err)
}

// endTemporaryDrains ends those that isSelected accepts. A command that was killed leaves them behind.
func (survey *Survey) endTemporaryDrains(ctx context.Context, f *Fabric, isSelected func(*Node, fabric.RackID) bool) (err error) {
	hasChanged := false
	for member, racks := range survey.temporaryDrains {
		for _, rack := range racks {
			if isSelected(member, rack) {
				hasChanged, err = true, errors.Join(err, f.undoDrain(ctx, member, rack, true))
			}
		}
	}
	if err != nil || !hasChanged {
		return err
	}
	return sleepFor(ctx, propagationTime)
}

// requestDrain repeats a request that is refused for a rack's last link during propagationTime, because
// target may not have heard yet of a sibling's link that has just come up.
func (f *Fabric) requestDrain(ctx context.Context, target *Node, request api.DrainRequest) (api.DrainResult, error) {
	for deadline := time.Now().Add(propagationTime); ; {
		result, err := AskNode(ctx, f, target, client.Bind(api.SetDrain, request))
		if err == nil {
			return result, nil
		}
		_, racks, isLastLink := strings.Cut(err.Error(), api.LastLinkMessage)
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

// waitForFeeds waits until no switch has the reflector target as its active feed. Unless isForced, it returns
// ErrRefused if one still does after timeout.
func (f *Fabric) waitForFeeds(ctx context.Context, target *Node, isForced bool, timeout time.Duration) error {
	for deadline := time.Now().Add(timeout); ; {
		if err := sleepFor(ctx, propagationTime); err != nil {
			return err
		}
		peers, err := AskNode(ctx, f, target, (*client.Client).GetPeers)
		index := slices.IndexFunc(peers, func(peer api.PeerInfo) bool {
			return peer.Role == string(api.RoleSwitch) && peer.IsActive && !f.isPeerDead(ctx, peer)
		})
		switch isLate := time.Now().After(deadline); {
		case index < 0 || isLate && isForced:
			return err
		case isLate:
			return newLastReflectorError(f.GetName(peers[index].RouterID), target)
		}
	}
}

// isPeerDead reports whether the session of peer is suspended and its admin API is out of reach, as for a paused process.
func (f *Fabric) isPeerDead(ctx context.Context, peer api.PeerInfo) bool {
	if peer.IsConnected() {
		return false
	}
	member := f.FindRouter(peer.RouterID)
	if member == nil {
		return true
	}
	_, err := AskNode(ctx, f, member, (*client.Client).GetStatus)
	return err != nil && ctx.Err() == nil
}

// waitForSwitches ends with propagationTime, for the packets in flight and the nodes that are not in f.
func (f *Fabric) waitForSwitches(ctx context.Context, target *Node, request api.DrainRequest) error {
	if request.IsForced {
		// A switch without a reflector advertises nothing, so the wait could only time out.
		if status, err := AskNode(ctx, f, target, (*client.Client).GetStatus); err == nil && !status.IsServing {
			return nil
		}
	}
	source, err := f.selectSourceFor(ctx, target)
	if err != nil {
		return err
	}
	confirmation := drainConfirmation{nodes: f, target: target, source: source, rack: request.Rack, hasFollowed: map[*Node]bool{}}
	if err := waitUntil(ctx, f.Timeout, confirmation.checkSource); err != nil {
		return err
	}
	if err := waitUntil(ctx, max(f.Timeout, minConfirmationTimeout), confirmation.checkFollowers); err != nil && !request.IsForced {
		return err
	}
	if request.IsForced {
		return sleepFor(ctx, propagationTime)
	}
	if err := sleepFor(ctx, propagationTime-relayTestTime); err != nil {
		return err
	}
	if err := waitUntil(ctx, max(f.Timeout, minRelayTimeout), confirmation.checkRelaying); err != nil {
		return err
	}
	// A switch finds a failed tunnel only with the traffic that the drain has moved to it.
	confirmation.dependents = slices.DeleteFunc(f.ListNodes(api.RoleSwitch), func(member *Node) bool { return member == target || !confirmation.hasFollowed[member] })
	return waitUntil(ctx, f.Timeout, confirmation.checkNextHops)
}

// selectSourceFor prefers a reflector of the switch target. Another may be on the far side of a partition.
func (f *Fabric) selectSourceFor(ctx context.Context, target *Node) (*Node, error) {
	peers, err := AskNode(ctx, f, target, (*client.Client).GetPeers)
	if err != nil {
		return nil, err
	}
	connected := *f
	connected.Nodes = slices.DeleteFunc(f.ListNodes(api.RoleReflector), func(member *Node) bool {
		return !slices.ContainsFunc(peers, func(peer api.PeerInfo) bool { return peer.RouterID == member.RouterID && peer.IsConnected() })
	})
	if source, err := connected.SelectSource(ctx); err == nil {
		return source, nil
	}
	return f.SelectSource(ctx)
}

// drainConfirmation asks the nodes whether they know of the drain of target's link to rack, or of all its links.
type drainConfirmation struct {
	nodes          *Fabric
	target, source *Node
	rack           fabric.RackID
	// racks has those of the drained links, and isHeard the switches that the reflectors hear. checkSource sets both.
	racks       []fabric.RackID
	isHeard     map[fabric.RouterID]bool
	hasFollowed map[*Node]bool
	// dependents has the switches that may still need a drained link.
	dependents []*Node
}

func (c *drainConfirmation) isDrainedLink(rack fabric.RackID, id fabric.RouterID) bool {
	return id == c.target.RouterID && (c.rack == fabric.NoRack || rack == c.rack)
}

func (c *drainConfirmation) requireNotUp(rack fabric.RackID, id fabric.RouterID, state string) error {
	if c.isDrainedLink(rack, id) && state == fabric.LinkUp.String() {
		return fmt.Errorf("it still has the link to rack %d up", rack)
	}
	return nil
}

func (c *drainConfirmation) checkSegments(segments []api.EthernetSegmentInfo) error {
	for _, segment := range segments {
		for _, member := range segment.Members {
			if err := c.requireNotUp(segment.Rack, member.Switch, member.State); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *drainConfirmation) checkSource(ctx context.Context) error {
	segments, err := AskNode(ctx, c.nodes, c.source, client.ListRacks())
	if err != nil {
		return err
	}
	c.racks, c.isHeard = nil, map[fabric.RouterID]bool{}
	for _, segment := range segments {
		for _, member := range segment.Members {
			if c.isHeard[member.Switch] = member.IsReachable; c.isDrainedLink(segment.Rack, member.Switch) {
				c.racks = append(c.racks, segment.Rack)
			}
		}
	}
	if err := c.checkSegments(segments); err != nil {
		return fmt.Errorf("%s: %w", c.source.Name, err)
	}
	return nil
}

// checkFollowers asks the processes of the racks, and each switch that the reflectors hear. No other can follow.
func (c *drainConfirmation) checkFollowers(ctx context.Context) error {
	followers := slices.DeleteFunc(c.nodes.ListNodes(api.RoleSwitch, api.RoleRack), func(member *Node) bool {
		isConcerned := c.isHeard[member.RouterID] || member.Role == api.RoleRack &&
			(c.nodes.Inventory == nil || slices.ContainsFunc(c.racks, func(rack fabric.RackID) bool { return slices.Contains(member.Racks, rack) }))
		return c.hasFollowed[member] || !isConcerned || len(c.racks) == 0
	})
	answers, err := askEach(ctx, c.nodes, followers, func(index int) Query[api.Empty] {
		return func(_ *client.Client, ctx context.Context) (api.Empty, error) {
			return api.Empty{}, c.checkFollower(ctx, followers[index])
		}
	})
	for index, answer := range answers {
		c.hasFollowed[followers[index]] = answer.Error == ""
	}
	if err != nil {
		// A switch that did not answer may have died, and is then no longer heard.
		return errors.Join(err, c.checkSource(ctx))
	}
	return nil
}

func (c *drainConfirmation) checkFollower(ctx context.Context, follower *Node) error {
	if follower.Role == api.RoleSwitch {
		segments, err := client.ListRacks(c.racks...)(follower.Client, ctx)
		return errors.Join(err, c.checkSegments(segments))
	}
	// A rack process that does not answer either has no link, or learns of the drain from the link's next BFD packet.
	links, _ := follower.Client.GetLinks(ctx)
	for _, link := range links {
		if err := c.requireNotUp(link.Rack, link.Switch, link.State); err != nil {
			return err
		}
	}
	return nil
}

// checkRelaying takes relayTestTime, and returns ErrRefused if target passes a frame between two other switches meanwhile.
// A switch of which only one link is drained keeps running, so it may.
func (c *drainConfirmation) checkRelaying(ctx context.Context) error {
	if c.rack != fabric.NoRack {
		return sleepFor(ctx, relayTestTime)
	}
	countRedirected := func() (uint64, error) {
		var detail struct {
			Counters struct {
				Redirected uint64 `json:"redirected"`
			} `json:"counters"`
		}
		status, err := AskNode(ctx, c.nodes, c.target, (*client.Client).GetStatus)
		_ = json.Unmarshal(status.Detail, &detail) // A status without the field counts as zero.
		return detail.Counters.Redirected, err
	}
	before, err := countRedirected()
	if err = cmp.Or(err, sleepFor(ctx, relayTestTime)); err != nil {
		return err
	}
	after, err := countRedirected()
	if err == nil && after != before {
		return fmt.Errorf("%w: %s relays frames between switches whose tunnel has failed; --force drains it anyway", ErrRefused, c.target.Name)
	}
	return err
}

// isDrainedLinkPreferred reports whether a drained link is a next hop of segment although another link is up. The tunnel to that has failed.
func (c *drainConfirmation) isDrainedLinkPreferred(segment api.EthernetSegmentInfo) bool {
	return slices.ContainsFunc(segment.Members, func(member api.MemberInfo) bool {
		return member.IsNextHop && c.isDrainedLink(segment.Rack, member.Switch)
	}) &&
		slices.ContainsFunc(segment.Members, func(member api.MemberInfo) bool { return member.IsReachable && member.State == fabric.LinkUp.String() })
}

// checkNextHops returns ErrRefused while one of dependents needs a drained link.
func (c *drainConfirmation) checkNextHops(ctx context.Context) (refusal error) {
	answers, _ := AskNodes(ctx, c.nodes, c.dependents, client.ListRacks(c.racks...))
	var remaining []*Node
	for index, answer := range answers {
		if segmentIndex := slices.IndexFunc(answer.Result, c.isDrainedLinkPreferred); segmentIndex >= 0 {
			remaining = append(remaining, c.dependents[index])
			refusal = fmt.Errorf("%w: %s has no working tunnel to another switch of rack %d; --force drains %s anyway", ErrRefused, answer.Node, answer.Result[segmentIndex].Rack, c.target.Name)
		}
	}
	c.dependents = remaining
	return cmp.Or(refusal, ctx.Err())
}
