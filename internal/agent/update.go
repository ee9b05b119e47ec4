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
	if snapshot.attached == nil && !snapshot.isConfigured {
		// It is a further MAC of a port.
		return api.VM{}, wrapVMError(name, rack.ErrUnknownVM)
	}
	applyUpdate(&saved, &request)
	if err := validateVM(&saved.VM); err != nil {
		return api.VM{}, err
	}
	settings := newArrival(&saved.VM)
	if _, err := callOnLoop(agent.loop, func(now fabric.Instant) (api.Empty, error) {
		if err := agent.host.ValidateArrival(now, &settings); err != nil {
			return api.Empty{}, wrapVMError(name, api.WithCode(api.CodeInvalid, err))
		}
		return api.Empty{}, agent.checkSettingsReader(now, name, request.UpdatedRacks)
	}); err != nil {
		return api.VM{}, err
	}
	return saved.VM, agent.saveAndApply(name, &saved, func(now fabric.Instant) error {
		// A rack may have read the settings during the save.
		if err := agent.checkSettingsReader(now, name, request.UpdatedRacks); err != nil {
			return err
		}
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
