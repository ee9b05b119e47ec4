package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/deploy"
	"bilvane.example/evpn/internal/fabric"
)

// Retirement is the plan to remove dead nodes and racks from a fabric.
type Retirement struct {
	Nodes []string        `json:"nodes"`
	Racks []fabric.RackID `json:"racks"`
	// RetireResult holds the highest counts of any reflector.
	admin.RetireResult
	// Remaining is the fabric without them. It is nil without an inventory.
	Remaining *Fabric `json:"-"`

	nodes      *Fabric
	switches   []fabric.RouterID
	reflectors []*Node
}

// PlanRetirement checks that racks and the nodes in names are dead, and changes nothing. A rack process
// stands for its racks. A router ID that is not among the nodes is taken for a switch.
func (f *Fabric) PlanRetirement(ctx context.Context, names []string, racks []fabric.RackID) (*Retirement, error) {
	plan, survey := &Retirement{Nodes: []string{}, Racks: append([]fabric.RackID{}, racks...), nodes: f}, f.SurveyNodes(ctx)
	plan.reflectors = survey.servingReflectors
	for _, name := range names {
		if err := plan.addNode(ctx, survey, name); err != nil {
			return nil, err
		}
	}
	plan.Racks = slices.Compact(slices.SortedFunc(slices.Values(plan.Racks), cmp.Compare))
	if err := plan.askReflectors(ctx, true); err != nil {
		return nil, err
	}
	isListed := false
	if f.Inventory != nil {
		remaining, err := f.Inventory.Remove(deploy.Removal{Names: plan.Nodes, Racks: plan.Racks})
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrRefused, err)
		}
		plan.Remaining, isListed = OpenInventory(remaining, f.credentials, f.Timeouts), remaining != f.Inventory
	}
	if !isListed && plan.RetireResult == (admin.RetireResult{}) {
		return nil, fmt.Errorf("records to retire %w: the reflectors have no address or unreachable link of them", ErrNotFound)
	}
	return plan, nil
}

func (plan *Retirement) addNode(ctx context.Context, survey *Survey, name string) error {
	target, err := plan.nodes.FindNode(name)
	if err != nil {
		target = &Node{Name: name, Role: admin.RoleSwitch}
		if target.RouterID.UnmarshalText([]byte(name)) != nil {
			return err
		}
	} else if _, isSilent := survey.silent[target]; !isSilent {
		return fmt.Errorf("%w: %s answers; drain it and stop it first", ErrRefused, target.Name)
	}
	plan.Nodes = append(plan.Nodes, target.Name)
	switch {
	case target.Role == admin.RoleSwitch:
		plan.switches = append(plan.switches, target.RouterID)
	case plan.nodes.Inventory == nil:
		return fmt.Errorf("%s needs --inventory; without it, give the router ID of a switch or --rack", target.Name)
	case target.Role == admin.RoleRack:
		plan.Racks = append(plan.Racks, target.Racks...)
	default:
		return plan.requireNoSession(ctx, target)
	}
	return nil
}

// requireNoSession refuses a reflector that is cut off only from the operator.
func (plan *Retirement) requireNoSession(ctx context.Context, target *Node) error {
	answers, err := AskNodes(ctx, plan.nodes.withTimeout(plan.nodes.Timeout), plan.reflectors, (*admin.Client).GetPeers)
	for _, answer := range answers {
		for _, peer := range answer.Result {
			if peer.RouterID == target.RouterID && isConnected(peer) && peer.State != "suspended" {
				return fmt.Errorf("%w: %s still has a session with %s; drain it and stop it first", ErrRefused, target.Name, answer.Node)
			}
		}
	}
	return err
}

// askReflectors asks one at a time, so that the later ones find most records already merged. Each is asked,
// since they may be on different sides of a partition.
func (plan *Retirement) askReflectors(ctx context.Context, isDryRun bool) error {
	if len(plan.reflectors) == 0 {
		return errors.New("no reflector is serving; see 'evpn show status'")
	}
	query := admin.Retire.Bind(admin.RetireRequest{Racks: plan.Racks, Switches: plan.switches, IsDryRun: isDryRun})
	for _, target := range plan.reflectors {
		counts, err := AskNode(ctx, plan.nodes, target, query)
		if err != nil {
			return markRefusal(err)
		}
		plan.AddressCount, plan.AttachmentCount = max(plan.AddressCount, counts.AddressCount), max(plan.AttachmentCount, counts.AttachmentCount)
	}
	return nil
}

// markRefusal adds ErrRefused to an error that is a node's own answer.
func markRefusal(err error) error {
	if admin.IsRefusal(err) {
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
func (f *Fabric) ForgetAddress(ctx context.Context, text string, vni fabric.VNI) (fabric.Address, []Answer[admin.Empty], error) {
	source, err := f.SelectSource(ctx)
	if err != nil {
		return fabric.Address{}, nil, err
	}
	record, err := f.findLiveRecord(ctx, source, text, vni)
	if err != nil {
		return record, nil, err
	}
	query := admin.ForgetAddress.Bind(admin.ForgetRequest{Key: record.Key, Sequence: record.Sequence})
	if _, err := AskNode(ctx, f, source, query); err != nil {
		return record, nil, markRefusal(err)
	}
	// The others may be on another side of a partition. One that refuses has already learned the VM again.
	answers, _ := AskNodes(ctx, f, f.ListNodes(admin.RoleReflector), func(client *admin.Client, ctx context.Context) (admin.Empty, error) {
		if _, err := query(client, ctx); !admin.IsRefusal(err) {
			return admin.Empty{}, err
		}
		return admin.Empty{}, nil
	})
	return record, answers, nil
}
