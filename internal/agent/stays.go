package agent

import (
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/rack"
)

// A configured VM has a file of its own only after a change. One file has the versions of all others, so that a restart
// continues their stays, and does not outrank a move that it has missed.

const staysFileName = "configured.stays"

// savedStay has the settings and the version of a configured VM.
type savedStay struct {
	admin.VM
	// Revision is rack.VMStatus.Revision.
	Revision fabric.Timestamp `json:"revision,omitempty"`
	rack.StayTimes
}

func (files *vmFiles) getStaysPath() string { return filepath.Join(files.directory, staysFileName) }

// matchesConfiguration reports whether the configuration has vm, with the same settings.
func (agent *Agent) matchesConfiguration(vm *admin.VM) bool {
	configured, isConfigured := agent.configured[vm.GetName()]
	return isConfigured && configured == newArrival(vm).VM
}

func readStaysFile(path string) (stays staysFile, err error) {
	err = readJSONFile(path, &stays)
	return stays, err
}

// restoreStays follows restoreVMs, and precedes the loop. Without a readable file or copy, each configured VM begins a new stay.
func (agent *Agent) restoreStays() {
	if agent.files.directory == "" {
		return
	}
	stays, err := readFileOrCopy(agent.files, agent.files.getStaysPath(), readStaysFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		agent.logger.Error("cannot restore the versions of the configured VMs", "file", agent.files.getStaysPath(), "error", err)
		stays = nil
	}
	for _, stay := range stays {
		if name := stay.GetName(); agent.attachments[name] == nil && agent.matchesConfiguration(&stay.VM) {
			agent.host.RestoreStay(agent.getNow(), name.Rack, name.GetKey(), stay.Sequence, stay.Revision, stay.StayTimes)
		}
	}
	agent.writeStays(agent.listStays())
}

// listStays runs on the loop, or while that does not run.
func (agent *Agent) listStays() (stays []savedStay) {
	for name := range agent.configured {
		if status, err := agent.host.GetVM(name.Rack, name.GetKey()); err == nil {
			stays = append(stays, savedStay{agent.describeVM(&status).VM, status.Revision, status.StayTimes})
		}
	}
	// Unchanged stays have the same encoding, so their copy is not written again.
	slices.SortFunc(stays, func(left, right savedStay) int {
		return cmp.Or(cmp.Compare(left.Rack, right.Rack), cmp.Compare(left.VNI, right.VNI), cmp.Compare(left.MAC, right.MAC))
	})
	return stays
}

// writeStays needs staysMutex once the loop has started.
func (agent *Agent) writeStays(stays []savedStay) {
	var err error
	switch path := agent.files.getStaysPath(); {
	case agent.files.directory == "":
	case len(stays) == 0:
		err = removeVMFile(path)
		agent.files.copyPath(path)
	default:
		err = agent.files.writePath(path, staysFile(stays))
		// The stays are announced also if path cannot be written.
		agent.files.updateCopy(path, func() ([]byte, error) { return json.Marshal(stays) })
	}
	if err != nil {
		agent.logger.Error("cannot save the versions of the configured VMs", "error", err)
	}
}

// saveStays follows a change of the process's racks.
func (agent *Agent) saveStays() {
	agent.staysMutex.Lock()
	defer agent.staysMutex.Unlock()
	if stays, err := callOnLoop(agent.loop, func(fabric.Instant) ([]savedStay, error) { return agent.listStays(), nil }); err == nil {
		agent.writeStays(stays)
	}
}
