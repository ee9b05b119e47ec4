package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
	"bilvane.example/evpn/internal/ops/deploy"
)

// Apply describes how to bring the nodes of a fabric to their inventory.
type Apply struct {
	// IsComparison adds the temporary limits to the differences. Applying keeps those.
	IsComparison bool
	// BatchSize limits the switches or rack processes that change at once.
	BatchSize int
	// SettleTimeout limits each request with a file, and each wait for a new session or link.
	SettleTimeout time.Duration
	// RetiredRacks may be removed although they have addresses.
	RetiredRacks []fabric.RackID
	// ReportStep is called after each change of a node, never concurrently.
	ReportStep func(name string, phase api.InstallPhase)
}

// Difference is how a node differs from its inventory.
type Difference struct {
	Node string `json:"node"`
	// Changes is empty if only the node's file differs.
	Changes   []api.ConfigChange `json:"changes"`
	IsApplied bool               `json:"applied"`

	target *Node
	file   deploy.ConfigFile
	// additionContent, unless empty, replaces the content of file in api.PhaseAdd.
	additionContent string
	changesSealing  bool
}

// NeedsRestart reports whether a change takes effect only at the node's next start.
func (difference *Difference) NeedsRestart() bool {
	return slices.ContainsFunc(difference.Changes, func(change api.ConfigChange) bool { return change.NeedsRestart })
}

// Rollout is the plan of an Apply.
type Rollout struct {
	Apply       `json:"-"`
	Differences []*Difference `json:"differences"`
	// Skipped holds the nodes that did not answer.
	Skipped []Skip `json:"skipped"`

	nodes  *Fabric
	survey *Survey
	// inventory is that of nodes, with the limits of each node. It renders files.
	inventory *deploy.Inventory
	files     map[string]deploy.ConfigFile
	isChecked bool
	// limitChanges holds api.ConfigResult.FileLimitChanges by name, or Changes for a node that reports none.
	limitChanges map[string][]api.ConfigChange
	// links holds those of the nodes that differ, before any change.
	links []linkReport
	// oldRacks is the result of listOldRacks.
	oldRacks map[fabric.RouterID][]fabric.RackID
	// changedRacks is the result of listChangedRacks.
	changedRacks []fabric.RackID
	// segments holds the attachments before the first removal.
	segments    []api.EthernetSegmentInfo
	reportMutex sync.Mutex
}

// PlanRollout compares each node that answered survey with the fabric's inventory. It fails if one of them
// rejects its file, or cannot replace it.
func (f *Fabric) PlanRollout(ctx context.Context, survey *Survey, apply Apply) (*Rollout, error) {
	rollout := &Rollout{Apply: apply, nodes: f, survey: survey}
	if err := rollout.compareNodes(ctx, f.Inventory); err != nil {
		return nil, err
	}
	inventory, err := f.Inventory.KeepLimits(rollout.limitChanges)
	if err == nil && inventory != f.Inventory {
		err = rollout.compareNodes(ctx, inventory)
	}
	return rollout, err
}

// compareNodes renders inventory, and sets Differences, Skipped and limitChanges.
func (rollout *Rollout) compareNodes(ctx context.Context, inventory *deploy.Inventory) error {
	files, err := inventory.RenderConfigs()
	if err := errors.Join(err, rollout.survey.err); err != nil {
		return err
	}
	targets, skipped := rollout.survey.splitNodes(rollout.nodes.Nodes)
	rollout.inventory, rollout.files, rollout.Differences, rollout.Skipped = inventory, files, []*Difference{}, append([]Skip{}, skipped...)
	answers, err := askEach(ctx, rollout.nodes.withTimeout(rollout.SettleTimeout), targets, func(index int) Query[api.ConfigResult] {
		return client.Bind(api.InstallConfig, api.InstallRequest{Content: files[targets[index].Name].Content, Phase: api.PhaseCompare})
	})
	rollout.limitChanges = map[string][]api.ConfigChange{}
	for index, answer := range answers {
		if rollout.limitChanges[answer.Node] = answer.Result.FileLimitChanges; answer.Result.FileLimitChanges == nil {
			rollout.limitChanges[answer.Node] = answer.Result.Changes
		}
		if rollout.IsComparison {
			answer.Result.Changes = append(answer.Result.Changes, answer.Result.TemporaryLimits...)
		}
		if len(answer.Result.Changes) > 0 || answer.Result.IsFileDifferent {
			rollout.Differences = append(rollout.Differences, &Difference{Node: answer.Node, Changes: answer.Result.Changes, target: targets[index], file: files[answer.Node], changesSealing: answer.Result.ChangesSealing})
		}
	}
	return err
}

// Run first gives every node the peers and links that it gains, and then removes the others, each once its
// replacement works. It starts no change after the first failure, and may be planned and run again.
func (rollout *Rollout) Run(ctx context.Context) error {
	if err := rollout.CheckRemovals(ctx); err != nil {
		return err
	}
	if err := rollout.planOldRacks(); err != nil {
		return err
	}
	// Only a rollout drains single links temporarily.
	if err := rollout.survey.endTemporaryDrains(ctx, rollout.nodes, func(_ *Node, rack fabric.RackID) bool { return rack != fabric.NoRack }); err != nil {
		return err
	}
	// A reflector must admit a switch and its racks before that switch uses it.
	if err := rollout.runSteps(ctx, []rolloutStep{
		{api.RoleReflector, rollout.addPeers}, {api.RoleReflector, rollout.waitForMesh},
		{api.RoleSwitch, rollout.addPeers}, {api.RoleRack, rollout.addPeers},
	}); err != nil {
		return err
	}
	if err := rollout.stepSealing(ctx); err != nil {
		return err
	}
	if rollout.survey.source == nil {
		// The additions may have let a reflector serve. Without one, a drain would reach no other switch, so none is made.
		rollout.segments, _ = rollout.nodes.SurveyForQuery(ctx).listAttachments(ctx, rollout.nodes)
	}
	// A reflector refuses to drop a rack that its switch still has.
	return rollout.runSteps(ctx, []rolloutStep{
		{api.RoleSwitch, rollout.dropReflectors}, {api.RoleSwitch, rollout.finishSwitch},
		{api.RoleRack, rollout.finishRackProcess}, {api.RoleReflector, rollout.finishNode},
	})
}

type rolloutStep struct {
	role   api.Role
	change func(context.Context, *Difference) error
}

func (rollout *Rollout) runSteps(ctx context.Context, steps []rolloutStep) error {
	for _, step := range steps {
		if err := rollout.changeNodes(ctx, step.role, step.change); err != nil {
			return err
		}
	}
	return nil
}

// ListDrained returns the nodes that were drained, or had a drained link, at the survey, and still do.
func (rollout *Rollout) ListDrained(ctx context.Context) (names []string) {
	answers, _ := AskNodes(ctx, rollout.nodes, rollout.survey.drained, (*client.Client).GetStatus)
	for _, answer := range answers {
		if hasDrain(answer.Result.Reasons) {
			names = append(names, answer.Node)
		}
	}
	return names
}

// changeNodes lets the changes in progress end after a failure, so that no node is left in an unknown state.
func (rollout *Rollout) changeNodes(ctx context.Context, role api.Role, change func(context.Context, *Difference) error) error {
	var group errgroup.Group
	var hasFailed atomic.Bool
	if group.SetLimit(rollout.BatchSize); role == api.RoleReflector {
		group.SetLimit(1)
	}
	for _, difference := range rollout.Differences {
		if difference.target.Role != role {
			continue
		}
		group.Go(func() (err error) {
			if !hasFailed.Load() {
				if err = change(ctx, difference); err != nil {
					hasFailed.Store(true)
				}
			}
			return err
		})
	}
	return group.Wait()
}

func (rollout *Rollout) installFile(ctx context.Context, difference *Difference, phase api.InstallPhase) error {
	request := api.InstallRequest{Content: difference.file.Content, Phase: phase}
	if phase == api.PhaseAdd && difference.additionContent != "" {
		request.Content = difference.additionContent
	}
	query := client.Bind(api.InstallConfig, request)
	// A refusal may be due to a change of another node that has not arrived yet.
	for deadline := time.Now().Add(rollout.nodes.Timeout); ; {
		outcome, err := AskNode(ctx, rollout.nodes.withTimeout(rollout.SettleTimeout), difference.target, query)
		switch {
		case err != nil:
			return err
		case outcome.IsApplied:
			if phase == api.PhaseFinish || len(outcome.Changes) > 0 {
				rollout.reportMutex.Lock()
				defer rollout.reportMutex.Unlock()
				rollout.ReportStep(difference.Node, phase)
			}
			return nil
		case time.Now().After(deadline) || sleepFor(ctx, 2*pollInterval) != nil:
			return fmt.Errorf("%w by %s: %s", ErrRefused, difference.Node, outcome.Refusal)
		}
	}
}

func (rollout *Rollout) addPeers(ctx context.Context, difference *Difference) error {
	return rollout.installFile(ctx, difference, api.PhaseAdd)
}

func (rollout *Rollout) finishNode(ctx context.Context, difference *Difference) error {
	err := rollout.installFile(ctx, difference, api.PhaseFinish)
	difference.IsApplied = err == nil
	return err
}

// waitForMesh lets a new reflector get the table before any switch uses it.
func (rollout *Rollout) waitForMesh(ctx context.Context, difference *Difference) error {
	return rollout.waitForReflectors(ctx, difference, func([]api.PeerInfo) bool { return true })
}

// waitForReflectors waits, while isNeeded holds for its sessions, until a node is synchronized with each of the
// reflectors in its new file that answered the survey. A switch needs at least one. If no reflector was serving, a
// session suffices: none synchronizes before it serves, and that may need a later step.
func (rollout *Rollout) waitForReflectors(ctx context.Context, difference *Difference, isNeeded func([]api.PeerInfo) bool) error {
	expected := slices.DeleteFunc(slices.Clone(difference.file.Reflectors), func(id fabric.RouterID) bool { return !rollout.survey.liveRouters[id] })
	return waitUntil(ctx, rollout.SettleTimeout, func(ctx context.Context) error {
		peers, err := AskNode(ctx, rollout.nodes, difference.target, (*client.Client).GetPeers)
		if err != nil || !isNeeded(peers) {
			return err
		}
		if len(expected) == 0 && difference.target.Role == api.RoleSwitch {
			return fmt.Errorf("%w: no reflector of %s in the inventory answers", ErrRefused, difference.Node)
		}
		for _, id := range expected {
			if !slices.ContainsFunc(peers, func(peer api.PeerInfo) bool {
				return peer.RouterID == id && (peer.State == "synchronized" || rollout.survey.source == nil && peer.IsConnected())
			}) {
				return fmt.Errorf("%s is not synchronized with %s", difference.Node, rollout.nodes.GetName(id))
			}
		}
		return nil
	})
}

// hasOldSession reports whether one of peers is connected, and is not a reflector of the new file.
func (difference *Difference) hasOldSession(peers []api.PeerInfo) bool {
	return slices.ContainsFunc(peers, func(peer api.PeerInfo) bool {
		return isConnected(peer) && !slices.Contains(difference.file.Reflectors, peer.RouterID)
	})
}

// dropReflectors precedes the removal of any link, which waits for the new link of another switch. That link stays
// down while its switch has a session with an old reflector, which does not permit it.
func (rollout *Rollout) dropReflectors(ctx context.Context, difference *Difference) error {
	if len(rollout.oldRacks) == 0 {
		return nil
	}
	peers, err := AskNode(ctx, rollout.nodes, difference.target, (*client.Client).GetPeers)
	if err != nil || !difference.hasOldSession(peers) {
		return err
	}
	if err := rollout.waitForReflectors(ctx, difference, difference.hasOldSession); err != nil {
		return err
	}
	return rollout.installFile(ctx, difference, api.PhaseDropReflectors)
}

// waitForReadmission lets a switch synchronize that no reflector heard, as when each refused its old racks. It returns
// the attachments that tell which of its links are in use.
func (rollout *Rollout) waitForReadmission(ctx context.Context, difference *Difference) ([]api.EthernetSegmentInfo, error) {
	id := difference.target.RouterID
	if len(rollout.oldRacks[id]) == 0 || rollout.survey.source == nil || slices.ContainsFunc(rollout.segments, func(segment api.EthernetSegmentInfo) bool {
		return slices.ContainsFunc(segment.Members, func(member api.MemberInfo) bool { return member.Switch == id && member.IsReachable })
	}) {
		return rollout.segments, nil
	}
	// A switch that stays cut off may still drop a link. It refuses if that is unsafe.
	if err := rollout.waitForReflectors(ctx, difference, func([]api.PeerInfo) bool { return true }); err != nil {
		return rollout.segments, ctx.Err()
	}
	return AskNode(ctx, rollout.nodes, difference.target, client.ListRacks(rollout.oldRacks[id]...))
}

// finishSwitch first moves the traffic off each working session and link that the switch loses. After an error
// it ends the drains that it has started.
func (rollout *Rollout) finishSwitch(ctx context.Context, difference *Difference) (err error) {
	target := difference.target
	var drainedRacks []fabric.RackID
	defer func() {
		if err != nil {
			err = errors.Join(err, rollout.nodes.undrainLinks(context.WithoutCancel(ctx), target, drainedRacks))
		}
	}()
	if err := rollout.waitForReflectors(ctx, difference, difference.hasOldSession); err != nil {
		return err
	}
	segments, err := rollout.waitForReadmission(ctx, difference)
	if err != nil {
		return err
	}
	for _, segment := range segments {
		isUsed := slices.ContainsFunc(segment.Members, func(member api.MemberInfo) bool { return member.Switch == target.RouterID && isWorking(member) })
		if isUsed && !slices.Contains(target.Racks, segment.Rack) && len(rollout.nodes.ListRackProcesses(segment.Rack)) > 0 {
			wasDrained, err := rollout.nodes.isDrained(ctx, target, segment.Rack)
			if err != nil {
				return err
			}
			if !wasDrained {
				drainedRacks = append(drainedRacks, segment.Rack)
			}
			if err := rollout.drainLink(ctx, target, segment.Rack); err != nil {
				return err
			}
		}
	}
	return rollout.finishNode(ctx, difference)
}

// undrainLinks leaves out the links that target has removed after all.
func (f *Fabric) undrainLinks(ctx context.Context, target *Node, racks []fabric.RackID) (err error) {
	for _, rack := range racks {
		if isDrained, statusErr := f.isDrained(ctx, target, rack); isDrained || statusErr != nil {
			err = errors.Join(err, f.undoDrain(ctx, target, rack, true))
		}
	}
	return err
}

// finishRackProcess first waits until each rack that stays, and loses a working link, keeps another. The switch of
// that link has not waited for that if it was skipped.
func (rollout *Rollout) finishRackProcess(ctx context.Context, difference *Difference) error {
	nodes, target := rollout.nodes, difference.target
	isKept := func(link linkReport) bool {
		member := nodes.FindRouter(link.Switch)
		return member != nil && slices.Contains(member.Racks, link.Rack)
	}
	if err := waitUntil(ctx, rollout.SettleTimeout, func(ctx context.Context) error {
		links, err := nodes.listLinks(ctx, []*Node{target})
		links = slices.DeleteFunc(links, func(link linkReport) bool { return !link.isWorking || !slices.Contains(target.Racks, link.Rack) })
		for _, link := range links {
			if !isKept(link) && !slices.ContainsFunc(links, func(other linkReport) bool { return other.Rack == link.Rack && isKept(other) }) {
				return newLastLinkError(nodes.GetName(link.Switch), link.Rack)
			}
		}
		return err
	}); err != nil {
		return err
	}
	return rollout.finishNode(ctx, difference)
}

func newLastLinkError(switchName string, rack fabric.RackID) error {
	return fmt.Errorf("%w: %s keeps its link to rack %d, because none of the rack's links in the inventory is up", ErrRefused, switchName, rack)
}

func isWorking(member api.MemberInfo) bool {
	return member.IsReachable && member.State != fabric.LinkDown.String()
}

// drainLink waits for a link that stays. Any other could be in the middle of its own removal.
func (rollout *Rollout) drainLink(ctx context.Context, target *Node, rack fabric.RackID) error {
	nodes := rollout.nodes
	err := waitUntil(ctx, rollout.SettleTimeout, func(ctx context.Context) error {
		segments, err := AskNode(ctx, nodes, target, client.ListRacks(rack))
		if err != nil || len(segments) > 0 && slices.ContainsFunc(segments[0].Members, func(member api.MemberInfo) bool {
			other := nodes.FindRouter(member.Switch)
			return member.IsReachable && member.State == fabric.LinkUp.String() && other != nil && slices.Contains(other.Racks, rack)
		}) {
			return err
		}
		return newLastLinkError(target.Name, rack)
	})
	if err == nil {
		_, err = rollout.survey.withoutSilent(nodes).Drain(ctx, target, api.DrainRequest{IsDrained: true, Rack: rack, IsTemporary: true}, nodes.Timeout)
	}
	return err
}
