package operator

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
	"bilvane.example/evpn/internal/ops/deploy"
)

// Retirement is the plan to remove dead nodes and racks from a fabric.
type Retirement struct {
	Nodes []string        `json:"nodes"`
	Racks []fabric.RackID `json:"racks"`
	// RetireResult holds the highest counts of any reflector.
	api.RetireResult
	// Remaining is the fabric without them. It is nil without an inventory.
	Remaining *Fabric `json:"-"`

	nodes    *Fabric
	survey   *Survey
	switches []fabric.RouterID
	// routers has the switches and the reflectors.
	routers []*Node
	// links holds those of the retired switches and racks. Reflectors store none, so they may have forgotten them.
	links []api.LinkID
	// recordedLinks holds those that a reflector has.
	recordedLinks []api.LinkID
}

// PlanRetirement checks that racks and the nodes in names are dead, and changes nothing. A rack process
// stands for its racks. A router ID that is not among the nodes is taken for a switch.
func (f *Fabric) PlanRetirement(ctx context.Context, names []string, racks []fabric.RackID) (*Retirement, error) {
	plan := &Retirement{Nodes: []string{}, Racks: append([]fabric.RackID{}, racks...), nodes: f, survey: f.SurveyNodes(ctx)}
	if plan.survey.err != nil {
		return nil, plan.survey.err
	}
	for _, name := range names {
		if err := plan.addNode(name); err != nil {
			return nil, err
		}
	}
	plan.Racks = slices.Compact(slices.SortedFunc(slices.Values(plan.Racks), cmp.Compare))
	if len(plan.survey.servingReflectors) == 0 && (f.Inventory == nil || len(plan.routers) == 0) {
		return nil, errNoServingReflector
	}
	if err := plan.findLinks(ctx); err != nil {
		return nil, err
	}
	if err := plan.askReflectors(ctx, true); err != nil {
		return nil, err
	}
	live, _ := plan.survey.splitNodes(f.Nodes)
	if err := cmp.Or(plan.requireNoSession(ctx, live), plan.requireNoWorkingLink(ctx, live), plan.requireReachableNodePerLink()); err != nil {
		return nil, err
	}
	if f.Inventory != nil {
		var err error
		removal := deploy.Removal{Names: plan.Nodes, Racks: plan.Racks, RetiredAt: time.Now(), HasRecords: plan.RetireResult != api.RetireResult{}}
		if plan.Remaining, err = plan.openRemaining(removal); err != nil {
			return nil, err
		}
	}
	if (f.Inventory == nil || plan.Remaining.Inventory == f.Inventory) && plan.RetireResult == (api.RetireResult{}) {
		return nil, fmt.Errorf("records to retire %w: the reflectors have no address or unreachable link of them", ErrNotFound)
	}
	return plan, nil
}

// RequireKnown returns ErrNotFound for a switch or rack of the plan that is neither in the inventory nor in a record.
// Without a serving reflector it cannot tell, and returns nil.
func (plan *Retirement) RequireKnown(ctx context.Context) error {
	if len(plan.survey.servingReflectors) == 0 {
		return nil
	}
	for _, id := range plan.switches {
		if plan.nodes.FindRouter(id) == nil && !slices.ContainsFunc(slices.Concat(plan.links, plan.recordedLinks), func(link api.LinkID) bool { return link.Switch == id }) {
			return fmt.Errorf("switch %v %w: no node has a link of it", id, ErrNotFound)
		}
	}
	hasLink := map[fabric.RackID]bool{}
	for _, link := range slices.Concat(plan.links, plan.recordedLinks) {
		hasLink[link.Rack] = true
	}
	for _, rack := range plan.Racks {
		if hasLink[rack] {
			continue
		}
		query := client.Bind(api.ListAddresses, api.AddressFilter{Rack: rack, Limit: 1})
		answers, err := AskNodes(ctx, plan.nodes.withTimeout(plan.nodes.Timeout), plan.survey.servingReflectors, query)
		if !slices.ContainsFunc(answers, func(answer Answer[[]fabric.Address]) bool { return len(answer.Result) > 0 }) {
			return cmp.Or(err, fmt.Errorf("rack %d %w: no node has a link or an address of it", rack, ErrNotFound))
		}
	}
	return nil
}

func (plan *Retirement) openRemaining(removal deploy.Removal) (*Fabric, error) {
	inventory, err := plan.nodes.Inventory.Remove(removal)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	remaining := OpenInventory(inventory, plan.nodes.credentials, plan.nodes.Timeouts)
	remaining.retiredLinks = slices.DeleteFunc(slices.Clone(plan.links), func(link api.LinkID) bool {
		member := plan.nodes.FindRouter(link.Switch)
		return member == nil || !slices.Contains(member.Racks, link.Rack)
	})
	return remaining, nil
}

// NeedsRecovery reports whether the plan has records to remove, and no reflector serves. The reflectors may be waiting
// for the retired nodes. The caller then calls RecoverReflectors, and plans again.
func (plan *Retirement) NeedsRecovery() bool {
	return len(plan.survey.servingReflectors) == 0 && len(plan.switches)+len(plan.Racks) > 0
}

// OpenWithoutRouters is Remaining with those retired racks that keep a switch.
// A switch refuses to drop a rack that has addresses.
func (plan *Retirement) OpenWithoutRouters() (*Fabric, error) {
	removal := deploy.Removal{Racks: slices.DeleteFunc(slices.Clone(plan.Racks), func(rack fabric.RackID) bool {
		return slices.ContainsFunc(plan.Remaining.ListNodes(api.RoleSwitch), func(member *Node) bool {
			return slices.Contains(plan.nodes.FindRouter(member.RouterID).Racks, rack)
		})
	})}
	for _, router := range plan.routers {
		removal.Names = append(removal.Names, router.Name)
	}
	return plan.openRemaining(removal)
}

// RecoverReflectors passes OpenWithoutRouters to applyInventory, and waits up to timeout until a reflector serves.
func (plan *Retirement) RecoverReflectors(ctx context.Context, timeout time.Duration, applyInventory func(*Fabric) error) error {
	intermediate, err := plan.OpenWithoutRouters()
	if err == nil {
		err = applyInventory(intermediate)
	}
	if err != nil {
		return err
	}
	reflectors := *plan.Remaining
	reflectors.Nodes = reflectors.ListNodes(api.RoleReflector)
	return waitUntil(ctx, timeout, func(ctx context.Context) error {
		survey := reflectors.SurveyForQuery(ctx)
		if len(survey.servingReflectors) > 0 {
			return nil
		}
		return cmp.Or(survey.err, fmt.Errorf("%w: %s", errNoServingReflector, survey.recoveryReasons.Summarize(plan.nodes.GetName)))
	})
}

func (plan *Retirement) addNode(name string) error {
	target, err := plan.nodes.FindNode(name)
	if err != nil {
		target = &Node{Name: name, Role: api.RoleSwitch}
		if target.RouterID.UnmarshalText([]byte(name)) != nil {
			return err
		}
	} else if _, isSilent := plan.survey.silent[target]; !isSilent {
		return fmt.Errorf("%w: %s answers; drain it and stop it first", ErrRefused, target.Name)
	}
	plan.Nodes = append(plan.Nodes, target.Name)
	switch {
	case target.Role == api.RoleSwitch:
		plan.switches, plan.routers = append(plan.switches, target.RouterID), append(plan.routers, target)
	case plan.nodes.Inventory == nil:
		return fmt.Errorf("%s needs --inventory; without it, give the router ID of a switch or --rack", target.Name)
	case target.Role == api.RoleRack:
		plan.Racks = append(plan.Racks, target.Racks...)
	default:
		plan.routers = append(plan.routers, target)
	}
	return nil
}

func (plan *Retirement) isRetiredLink(link api.LinkID) bool {
	return slices.Contains(plan.Racks, link.Rack) || slices.Contains(plan.switches, link.Switch)
}

// findLinks takes the links from the inventory, and from a switch.
func (plan *Retirement) findLinks(ctx context.Context) (err error) {
	var segments []api.EthernetSegmentInfo
	if plan.survey.oldestSwitch != nil {
		segments, err = AskNode(ctx, plan.nodes, plan.survey.oldestSwitch, client.ListRacks())
	}
	links := listMemberLinks(segments)
	for _, member := range plan.nodes.ListNodes(api.RoleSwitch) {
		for _, rack := range member.Racks {
			links[api.LinkID{Rack: rack, Switch: member.RouterID}] = true
		}
	}
	plan.links = slices.DeleteFunc(slices.Collect(maps.Keys(links)), func(link api.LinkID) bool { return !plan.isRetiredLink(link) })
	return err
}

func listMemberLinks(segments []api.EthernetSegmentInfo) map[api.LinkID]bool {
	links := map[api.LinkID]bool{}
	for _, segment := range segments {
		for _, member := range segment.Members {
			links[api.LinkID{Rack: segment.Rack, Switch: member.Switch}] = true
		}
	}
	return links
}

// requireNoSession refuses a switch or reflector that is cut off from the operator, but not from all of live.
func (plan *Retirement) requireNoSession(ctx context.Context, live []*Node) error {
	if len(plan.routers) == 0 {
		return nil
	}
	routers := slices.DeleteFunc(slices.Clone(live), func(member *Node) bool { return member.Role == api.RoleRack })
	answers, err := AskNodes(ctx, plan.nodes.withTimeout(plan.nodes.Timeout), routers, (*client.Client).GetPeers)
	for _, answer := range answers {
		for _, peer := range answer.Result {
			if index := slices.IndexFunc(plan.routers, func(router *Node) bool { return router.RouterID == peer.RouterID }); index >= 0 && peer.IsConnected() {
				return fmt.Errorf("%w: %s still has a session with %s; drain it and stop it first", ErrRefused, plan.routers[index].Name, answer.Node)
			}
		}
	}
	return err
}

// requireNoWorkingLink refuses a rack or switch that is cut off from the reflectors, but not from all of live.
func (plan *Retirement) requireNoWorkingLink(ctx context.Context, live []*Node) error {
	links, err := plan.nodes.listLinks(ctx, live)
	for _, link := range links {
		if link.isWorking && plan.isRetiredLink(link.LinkID) {
			return fmt.Errorf("%w: rack %d still has a working link to %s, says %s; stop what is to be retired first",
				ErrRefused, link.Rack, plan.nodes.GetName(link.Switch), link.reporter.Name)
		}
	}
	for _, host := range live {
		isKept := func(rack fabric.RackID) bool { return !slices.Contains(plan.Racks, rack) }
		if host.Role == api.RoleRack && len(host.Racks) > 0 && !slices.ContainsFunc(host.Racks, isKept) {
			return fmt.Errorf("%w: %s answers, and would leave the inventory with its last rack; stop it first", ErrRefused, host.Name)
		}
	}
	return err
}

func (plan *Retirement) isReachable(member *Node) bool {
	_, isSilent := plan.survey.silent[member]
	return !isSilent
}

// requireReachableNodePerLink refuses a rack if its process, one of its switches and a reflector of that switch are all unreachable, unless
// they leave no node in the fabric that accepts them. Their old files would reconnect its VMs, whose VNIs may have other tenants by then.
func (plan *Retirement) requireReachableNodePerLink() error {
	if plan.nodes.Inventory == nil {
		return nil
	}
	for _, link := range plan.links {
		edgeSwitch := plan.nodes.FindRouter(link.Switch)
		if !slices.Contains(plan.Racks, link.Rack) || edgeSwitch == nil || plan.isReachable(edgeSwitch) || slices.ContainsFunc(plan.nodes.ListRackProcesses(link.Rack), plan.isReachable) {
			continue
		}
		for _, id := range plan.nodes.Inventory.ListSwitchReflectors(edgeSwitch.Name) {
			reflector := plan.nodes.FindRouter(id)
			if reflector == nil || plan.isReachable(reflector) {
				continue
			}
			if names := plan.listOutdatedNodes(edgeSwitch); len(names) > 0 {
				return fmt.Errorf("%w: reflector %s, switch %s and the process of rack %d do not answer, and their files would reconnect the rack's VMs; "+
					"start %[2]s or %[3]s first, or also retire %[5]s", ErrRefused, reflector.Name, edgeSwitch.Name, link.Rack, JoinNames(names))
			}
		}
	}
	return nil
}

// listOutdatedNodes returns the unreachable nodes that the plan keeps, among the reflectors, the switches of unreachable reflectors and the
// rack processes of edgeSwitch. Their old files still accept a retired reflector, or the routes that it passes on.
func (plan *Retirement) listOutdatedNodes(edgeSwitch *Node) (names []string) {
	isUnreachableReflector := func(id fabric.RouterID) bool {
		reflector := plan.nodes.FindRouter(id)
		return reflector != nil && !plan.isReachable(reflector)
	}
	isKeptRack := func(rack fabric.RackID) bool {
		return slices.Contains(edgeSwitch.Racks, rack) && !slices.Contains(plan.Racks, rack)
	}
	for _, member := range plan.nodes.Nodes {
		if plan.isReachable(member) || slices.Contains(plan.routers, member) {
			continue
		}
		if member.Role == api.RoleReflector || member.Role == api.RoleRack && slices.ContainsFunc(member.Racks, isKeptRack) ||
			slices.ContainsFunc(plan.nodes.Inventory.ListSwitchReflectors(member.Name), isUnreachableReflector) {
			names = append(names, member.Name)
		}
	}
	return names
}

// askReflectors asks one at a time, so that the later ones find most records already merged. Each is asked,
// since they may be on different sides of a partition.
func (plan *Retirement) askReflectors(ctx context.Context, isDryRun bool) error {
	for _, target := range plan.survey.servingReflectors {
		segments, err := AskNode(ctx, plan.nodes, target, client.ListRacks())
		if err != nil {
			return err
		}
		isKnown := listMemberLinks(segments)
		for link := range isKnown {
			if plan.isRetiredLink(link) {
				plan.recordedLinks = append(plan.recordedLinks, link)
			}
		}
		request := api.RetireRequest{Racks: plan.Racks, Switches: plan.switches, IsDryRun: isDryRun}
		request.Links = slices.DeleteFunc(slices.Clone(plan.links), func(link api.LinkID) bool { return isKnown[link] })
		counts, err := AskNode(ctx, plan.nodes, target, client.Bind(api.Retire, request))
		if err != nil {
			return markRefusal(err)
		}
		plan.AddressCount, plan.AttachmentCount = max(plan.AddressCount, counts.AddressCount), max(plan.AttachmentCount, counts.AttachmentCount)
	}
	return nil
}

// markRefusal adds ErrRefused to an error that is a node's own answer.
func markRefusal(err error) error {
	if client.IsRefusal(err) {
		return fmt.Errorf("%w by %w", ErrRefused, err)
	}
	return err
}

// RemoveRecords withdraws the addresses and removes the attachments. It changes no configuration.
func (plan *Retirement) RemoveRecords(ctx context.Context) error {
	return plan.askReflectors(ctx, false)
}

// SaveInventory replaces the inventory file by that of Remaining, if they differ.
func (plan *Retirement) SaveInventory() error {
	if plan.Remaining.Inventory == plan.nodes.Inventory {
		return nil
	}
	return plan.Remaining.Inventory.Save()
}

// ForgetAddress withdraws the one live record of the MAC or IP address in text, in vni or in any tenant
// segment if vni is zero, and returns it. The answers are those of the reflectors.
func (f *Fabric) ForgetAddress(ctx context.Context, text string, vni fabric.VNI) (fabric.Address, []Answer[api.Empty], error) {
	source, err := f.SelectSource(ctx)
	if err != nil {
		return fabric.Address{}, nil, err
	}
	record, err := f.findLiveRecord(ctx, source, text, vni)
	if err != nil {
		return record, nil, err
	}
	query := client.Bind(api.ForgetAddress, api.ForgetRequest{Key: record.Key, Sequence: record.Sequence})
	if _, err := AskNode(ctx, f, source, query); err != nil {
		return record, nil, markRefusal(err)
	}
	// The others may be on another side of a partition. One that refuses has already learned the VM again.
	answers, _ := AskNodes(ctx, f, f.ListNodes(api.RoleReflector), func(nodeClient *client.Client, ctx context.Context) (api.Empty, error) {
		if _, err := query(nodeClient, ctx); !client.IsRefusal(err) {
			return api.Empty{}, err
		}
		return api.Empty{}, nil
	})
	return record, answers, nil
}
