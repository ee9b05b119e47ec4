package daemon

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/edge"
	"bilvane.example/evpn/internal/reflector"
	"bilvane.example/evpn/internal/sys/atomicfile"
	"bilvane.example/evpn/internal/sys/driver"
)

// drainSuffix follows the path of the configuration file. A reflector is often drained to replace the disk
// of its data directory, and a switch has none.
const drainSuffix = ".drain"

const (
	// drainSaveTimeout is shorter than an operator's wait for a node.
	drainSaveTimeout     = time.Second
	maxWaitingDrainSaves = 64
)

var errDrainStalled = fmt.Errorf("the disk of the drain file has not completed a write within %v", drainSaveTimeout)

// drainState is what an operator has drained.
type drainState struct {
	IsDrained bool            `json:"drained"`
	Racks     []fabric.RackID `json:"racks,omitempty"`
	// Temporary is api.Status.TemporaryDrains.
	Temporary []fabric.RackID `json:"temporary,omitempty"`
	// Permanent is api.Status.PermanentDrains.
	Permanent []fabric.RackID `json:"permanent,omitempty"`
}

func (state drainState) isEqual(other drainState) bool {
	return state.IsDrained == other.IsDrained && slices.Equal(state.Racks, other.Racks) &&
		slices.Equal(state.Temporary, other.Temporary) && slices.Equal(state.Permanent, other.Permanent)
}

// hasDrain concerns the whole node if rack is fabric.NoRack.
func (state drainState) hasDrain(rack fabric.RackID) bool {
	return rack == fabric.NoRack && state.IsDrained || slices.Contains(state.Racks, rack)
}

// drainable is a state machine as the operator drains it. Its methods run on the event loop, or before it.
type drainable interface {
	applyDrain(now fabric.Instant, request api.DrainRequest) error
	getDrainState() drainState
}

// drainFile keeps the drainState of target across restarts.
type drainFile struct {
	process *process
	target  drainable
	path    string
	// writeTurn has an element while a goroutine writes. That owns isSuspect and retry.
	writeTurn    chan struct{}
	waitingCount atomic.Int32
	// isSuspect means that the last write has failed, so the file may be only in the page cache. retry then repeats it.
	isSuspect bool
	retry     *time.Timer
	// temporary and permanent belong to the event loop.
	temporary, permanent []fabric.RackID
}

// getState runs on the event loop.
func (file *drainFile) getState() drainState {
	state := file.target.getDrainState()
	hasEnded := func(rack fabric.RackID) bool { return !state.hasDrain(rack) }
	file.temporary, file.permanent = slices.DeleteFunc(file.temporary, hasEnded), slices.DeleteFunc(file.permanent, hasEnded)
	state.Temporary, state.Permanent = slices.Clone(file.temporary), slices.Clone(file.permanent)
	return state
}

// applyRequest runs on the event loop.
func (file *drainFile) applyRequest(now fabric.Instant, request api.DrainRequest) error {
	wasDrained := file.getState().hasDrain(request.Rack)
	if request.IsTemporary && !request.IsDrained && !slices.Contains(file.temporary, request.Rack) {
		return nil
	}
	if err := file.target.applyDrain(now, request); err != nil {
		return err
	}
	if !request.IsTemporary {
		file.temporary = slices.DeleteFunc(file.temporary, func(rack fabric.RackID) bool { return rack == request.Rack })
		if request.IsDrained && !slices.Contains(file.permanent, request.Rack) {
			file.permanent = append(file.permanent, request.Rack)
		}
	} else if !wasDrained {
		file.temporary = append(file.temporary, request.Rack)
	}
	return nil
}

// handleDrain restores the drains saved at path, and serves api.SetDrain.
func (process *process) handleDrain(target drainable, path string) error {
	file, logger := &drainFile{process: process, target: target, path: path, writeTurn: make(chan struct{}, 1)}, process.environment.Logger
	if err := file.restoreState(); err != nil {
		return err
	}
	process.drain = file
	admin.Handle(process.admin, api.SetDrain, func(_ context.Context, request api.DrainRequest) (result api.DrainResult, err error) {
		if _, err := callOnLoop(process, func(now fabric.Instant) (api.Empty, error) { return api.Empty{}, file.applyRequest(now, request) }); err != nil {
			return result, err
		}
		logger.Info("drain request", "drained", request.IsDrained, "rack", request.Rack)
		// A failing disk is a reason to drain a node, so it must not prevent that.
		if err := file.saveState(); err != nil {
			result.SaveError = err.Error()
		}
		return result, nil
	})
	return nil
}

// readDrainState returns nil if there is no file at path.
func readDrainState(path string) (*drainState, error) {
	var state drainState
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err == nil {
		err = json.Unmarshal(data, &state)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w; remove the file to start without a drain", path, err)
	}
	return &state, nil
}

func (file *drainFile) restoreState() error {
	state, err := readDrainState(file.path)
	if state == nil {
		return err
	}
	file.temporary, file.permanent = slices.Clone(state.Temporary), slices.Clone(state.Permanent)
	logger := file.process.environment.Logger
	logger.Info("drain restored", "drained", state.IsDrained, "racks", state.Racks)
	for _, rack := range state.Racks {
		if err := file.target.applyDrain(driver.Now(), api.DrainRequest{IsDrained: true, Rack: rack, IsForced: true}); err != nil {
			logger.Info("drain of a removed link ignored", "rack", rack)
		}
	}
	return file.target.applyDrain(driver.Now(), api.DrainRequest{IsDrained: state.IsDrained, IsForced: true})
}

// saveState writes the present state if the file differs, and logs a failure. After an error, the write continues or is repeated.
func (file *drainFile) saveState() error {
	result := make(chan error, 1)
	go func() {
		// The next turn saves the latest state for every caller.
		if file.waitingCount.Add(1) > maxWaitingDrainSaves {
			file.waitingCount.Add(-1)
			return
		}
		file.writeTurn <- struct{}{}
		file.waitingCount.Add(-1)
		result <- file.writeState()
		<-file.writeTurn
	}()
	select {
	case err := <-result:
		return err
	case <-time.After(drainSaveTimeout):
		file.process.environment.Logger.Warn("drain not saved", "error", errDrainStalled)
		return errDrainStalled
	}
}

func (file *drainFile) writeState() error {
	state, err := callOnLoop(file.process, func(fabric.Instant) (drainState, error) { return file.getState(), nil })
	if err != nil {
		return err
	}
	// An unreadable file is replaced.
	saved, readErr := readDrainState(file.path)
	if readErr == nil && state.isEqual(*cmp.Or(saved, &drainState{})) && (!file.isSuspect || saved == nil) {
		file.isSuspect = false
		return nil
	}
	data, err := json.Marshal(state)
	if err == nil {
		err = atomicfile.Write(file.path, bytes.NewReader(data), 0o644)
	}
	if err != nil && !file.isSuspect {
		file.process.environment.Logger.Warn("drain not saved", "error", err)
	}
	if file.isSuspect = err != nil; file.isSuspect {
		if file.retry == nil {
			// saveState logs a failure.
			file.retry = time.AfterFunc(drainSaveTimeout, func() { _ = file.saveState() })
		}
		file.retry.Reset(drainSaveTimeout)
	}
	return err
}

// switchDrain drains a switch while either the operator or a lab's fault asks for it.
type switchDrain struct {
	machine                               *edge.Switch
	isDrainedByOperator, isDrainedByFault bool
}

func (drain *switchDrain) applyDrain(now fabric.Instant, request api.DrainRequest) error {
	lastLinks := slices.DeleteFunc(drain.machine.ListLastLinks(), func(rack fabric.RackID) bool {
		return request.Rack != fabric.NoRack && rack != request.Rack
	})
	if request.IsDrained && !request.IsForced && len(lastLinks) > 0 {
		return fmt.Errorf("%s of the racks %v", api.LastLinkMessage, lastLinks)
	}
	if request.Rack != fabric.NoRack {
		return drain.machine.SetLinkDrained(request.Rack, request.IsDrained)
	}
	drain.isDrainedByOperator = request.IsDrained
	drain.setFault(now, drain.isDrainedByFault)
	return nil
}

func (drain *switchDrain) setFault(now fabric.Instant, isDrained bool) {
	drain.isDrainedByFault = isDrained
	drain.machine.SetDrained(now, drain.isDrainedByOperator || drain.isDrainedByFault)
}

func (drain *switchDrain) getDrainState() drainState {
	return drainState{IsDrained: drain.isDrainedByOperator, Racks: drain.machine.ListDrainedLinks()}
}

type reflectorDrain struct {
	machine   *reflector.Reflector
	isDrained bool
}

func (drain *reflectorDrain) applyDrain(_ fabric.Instant, request api.DrainRequest) error {
	if request.Rack != fabric.NoRack {
		return fmt.Errorf("rack is %d, but a reflector has no links", request.Rack)
	}
	drain.isDrained = request.IsDrained
	drain.machine.SetDrained(request.IsDrained)
	return nil
}

func (drain *reflectorDrain) getDrainState() drainState {
	return drainState{IsDrained: drain.isDrained}
}

// getReflectorDrainPath uses the data directory for a reflector that is configured by flags.
func getReflectorDrainPath(settings config.Reflector) string {
	if settings.Path == "" {
		return filepath.Join(settings.DataDir, "reflector"+drainSuffix)
	}
	return settings.Path + drainSuffix
}
