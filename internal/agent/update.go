package agent

import (
	"context"
	"slices"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/rack"
)

// UpdateVM serves api.UpdateVM.
func (agent *Agent) UpdateVM(_ context.Context, request api.UpdateRequest) (api.VM, error) {
	name := request.VMName
	defer agent.locks.lockVM(name)()
	snapshot, err := agent.inspectHostedVM(name)
	if err != nil {
		return api.VM{}, err
	}
	saved := snapshot.saved
	switch {
	case snapshot.attached == nil && !snapshot.isConfigured:
		// It is a further MAC of a port.
		return api.VM{}, wrapVMError(name, rack.ErrUnknownVM)
	case saved.TargetRack != fabric.NoRack && !slices.Contains(request.UpdatedRacks, saved.TargetRack):
		// The guest would otherwise get its former settings back when it arrives.
		return api.VM{}, wrapVMError(name, api.Errorf(api.CodeWrongState, "its migration to rack %d is prepared, so update it there too: use --inventory or --to-admin, or updated_racks in the API", saved.TargetRack))
	}
	applyUpdate(&saved, &request)
	if err := validateVM(&saved.VM); err != nil {
		return api.VM{}, err
	}
	settings := newArrival(&saved.VM)
	if _, err := callOnLoop(agent.loop, func(now fabric.Instant) (api.Empty, error) {
		return api.Empty{}, agent.host.ValidateArrival(now, &settings)
	}); err != nil {
		return api.VM{}, wrapVMError(name, api.WithCode(api.CodeInvalid, err))
	}
	return saved.VM, agent.saveAndApply(name, &saved, func(now fabric.Instant) error {
		if err := agent.host.UpdatePort(now, name.Rack, &settings); err != nil {
			return err
		}
		if agent.attachments[name] == nil {
			agent.attachments[name] = &attachment{origin: saved}
		}
		agent.attachments[name].origin.Policy = saved.Policy
		// The rack may have changed the VM since the snapshot.
		agent.markChanged(name)
		return nil
	})
}

// applyUpdate also removes what the new settings of saved no longer permit.
func applyUpdate(saved *savedVM, request *api.UpdateRequest) {
	setIfPresent(&saved.IPs, request.IPs)
	setIfPresent(&saved.Prefixes, request.Prefixes)
	listed, learned := saved.SplitMACs()
	setIfPresent(&listed, request.MACs)
	setIfPresent(&saved.EgressRate, request.EgressRate)
	setIfPresent(&saved.AllowsDHCPServer, request.AllowsDHCPServer)
	setIfPresent(&saved.AllowsRouterAdvertisements, request.AllowsRouterAdvertisements)
	if hasDevice(&saved.VM) && !saved.PermitsAnnouncement(saved.IP) {
		saved.IP = 0
	}
	saved.SetMACs(listed, slices.DeleteFunc(learned, func(mac fabric.MAC) bool { return saved.IsRestrictive() || slices.Contains(listed, mac) }))
	saved.GuestTargets = slices.DeleteFunc(saved.GuestTargets, func(target api.ProbeTarget) bool {
		return target.MAC != saved.MAC && !slices.Contains(listed, target.MAC)
	})
}

func setIfPresent[Value any](setting, value *Value) {
	if value != nil {
		*setting = *value
	}
}
