package daemon

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"go.yaml.in/yaml/v3"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/sys/atomicfile"
	"bilvane.example/evpn/internal/sys/driver"
)

const transitionHeader = "# An unfinished 'evpn config apply' wrote this file, with both the old and the new peers. Run it again.\n"

const manualInstallAdvice = "to change its name or directories, stop the node, move its data, and install its rendered file and unit"

// reloader changes the configuration of a running node. Files are read off the event loop, and apply runs on it.
type reloader[Settings config.Reloadable[Settings]] struct {
	process *process
	load    func(path string) (Settings, error)
	apply   func(fabric.Instant, Settings) error
	// observeInstall, unless nil, gets the settings of the next start after the node's file is replaced. It runs on the loop.
	observeInstall func(Settings)
	// checkSuccessor returns why the settings of the next start must not replace the running ones.
	checkSuccessor func(running, next Settings) error
	// prepareFile, unless nil, precedes the application of a file by api.LoadConfig. finish follows that, or the refusal.
	prepareFile func(Settings) (finish func(), refusal error)
	mutex       sync.Mutex
	running     Settings
}

// handleReload serves api.LoadConfig and api.InstallConfig.
func handleReload[Settings config.Reloadable[Settings]](
	process *process, running Settings, load func(string) (Settings, error), apply func(fabric.Instant, Settings) error,
) *reloader[Settings] {
	service := &reloader[Settings]{process: process, load: load, apply: apply, running: running, checkSuccessor: func(_, _ Settings) error { return nil }}
	process.checkNextStart = service.checkNextStart
	admin.Handle(process.admin, api.LoadConfig, service.loadFile)
	admin.Handle(process.admin, api.InstallConfig, service.installContent)
	return service
}

// listChanges also compares the contents of the TCP-MD5 key files, which a reflector reads only at its start.
func (service *reloader[Settings]) listChanges(next Settings) ([]api.ConfigChange, error) {
	changes, err := config.ListChanges(service.running, next)
	reflector, _ := any(next).(config.Reflector)
	merged, _ := any(service.mergeReloadable(next)).(config.Reflector)
	if index := slices.IndexFunc(changes, func(change api.ConfigChange) bool { return change.Key == "allow" }); index >= 0 {
		changes[index].NeedsRestart = !slices.Equal(merged.Allow, reflector.Allow)
	}
	keyChanges, _ := service.listKeyChanges(next)
	return append(changes, keyChanges...), err
}

// listKeyChanges omits an unreadable key, which CheckFiles reports, because it must not block another change.
func (service *reloader[Settings]) listKeyChanges(next Settings) (changes []api.ConfigChange, hasUnreadableKey bool) {
	reflector, _ := any(next).(config.Reflector)
	for _, entry := range reflector.MD5Keys {
		index := slices.IndexFunc(service.process.md5Keys, func(used driver.MD5Key) bool { return used.Prefix == entry.Prefix })
		if keys, err := readMD5Keys([]config.MD5Key{entry}); err != nil {
			hasUnreadableKey = true
		} else if index >= 0 && !bytes.Equal(keys[0].Key, service.process.md5Keys[index].Key) {
			changes = append(changes, api.ConfigChange{Key: fmt.Sprintf("tcp_md5[%v]", entry.Prefix), From: "(the key at the start)", To: "(another key)", NeedsRestart: true})
		}
	}
	return changes, hasUnreadableKey
}

// mergeReloadable admits no new prefix while the process uses a TCP-MD5 key that has been replaced.
func (service *reloader[Settings]) mergeReloadable(next Settings) Settings {
	keyChanges, hasUnreadableKey := service.listKeyChanges(next)
	if reflector, isReflector := any(&next).(*config.Reflector); isReflector && (len(keyChanges) > 0 || hasUnreadableKey) {
		running, _ := any(service.running).(config.Reflector)
		reflector.Allow = reflector.ListCommonPrefixes(running)
	}
	return service.running.MergeReloadable(next)
}

// checkNextStart returns why a process with the node's file could not take over from this one.
func (service *reloader[Settings]) checkNextStart() error {
	service.mutex.Lock()
	defer service.mutex.Unlock()
	running := listResources(service.running)
	// The file may have keys that only the next binary knows, which validates it too.
	if next, err := service.load(service.process.settings.Path); err == nil {
		return errors.Join(service.checkSuccessor(service.running, next), service.process.sealing.checkNextStart(next), running.checkAvailable(listResources(next)))
	}
	return nil
}

func (service *reloader[Settings]) loadFile(_ context.Context, request api.ConfigRequest) (result api.ConfigResult, err error) {
	// Opening a FIFO would block with the mutex held.
	if info, err := os.Stat(request.Path); !filepath.IsAbs(request.Path) || err == nil && !info.Mode().IsRegular() {
		return result, fmt.Errorf("path %q: expected the absolute path of a regular file", request.Path)
	}
	service.mutex.Lock()
	defer service.mutex.Unlock()
	next, err := service.load(request.Path)
	if err == nil {
		result.Changes, err = service.listChanges(next)
	}
	if err != nil || !request.ShouldApply {
		return result, err
	}
	if index := slices.IndexFunc(result.Changes, func(change api.ConfigChange) bool { return change.NeedsRestart }); index >= 0 {
		result.Refusal = "the change of " + result.Changes[index].Key + " needs a restart"
		return result, nil
	}
	if service.prepareFile != nil {
		finish, refusal := service.prepareFile(next)
		defer finish()
		if refusal != nil {
			result.Refusal = refusal.Error()
			return result, nil
		}
	}
	return service.applyReloadable(next, result)
}

// installContent loads the content from a temporary file beside the node's own. So relative paths mean the
// same as at the next start, and even a comparison shows whether the file can be replaced.
func (service *reloader[Settings]) installContent(_ context.Context, request api.InstallRequest) (result api.ConfigResult, err error) {
	if err := request.Phase.Validate(); err != nil {
		return result, err
	}
	path := service.process.settings.Path
	if path == "" {
		return result, errors.New("the node was started without --config, so it has no file to replace")
	}
	service.mutex.Lock()
	defer service.mutex.Unlock()
	pending, err := atomicfile.Create(path, 0o644)
	if err != nil {
		return result, fmt.Errorf("the node cannot replace %s: %w", path, err)
	}
	defer pending.Discard()
	if _, err := pending.WriteString(request.Content); err != nil {
		return result, err
	}
	next, err := service.load(pending.Name())
	if err != nil {
		return result, errors.New(strings.ReplaceAll(err.Error(), pending.Name(), "the new "+path))
	}
	if err := service.checkUnattendedStart(next); err != nil {
		return result, err
	}
	sealing, err := service.process.sealing.planChange(service.mergeReloadable(next))
	if result.ChangesSealing = sealing != nil; err != nil {
		return result, err
	}
	isTransition := request.Phase != api.PhaseCompare && request.Phase != api.PhaseFinish
	if isTransition {
		sealing.setStep(&next, request.Phase)
		kept := service.running
		if edge, isSwitch := any(&kept).(*config.Switch); isSwitch && request.Phase == api.PhaseDropReflectors {
			edge.Reflectors = nil
		}
		next = next.KeepRemoved(kept)
	}
	// A file that cannot be read is one that differs.
	current, _ := os.ReadFile(path)
	result.IsFileDifferent = string(current) != request.Content
	applied := next
	if result.FileLimitChanges = service.compareFileLimits(next); result.FileLimitChanges != nil && len(result.FileLimitChanges) == 0 {
		// A limit that loadFile has set lasts until the next start.
		applied = copyLimits(next, service.running)
		if result.TemporaryLimits, err = config.ListChanges(applied, next); err != nil {
			return result, err
		}
	}
	if result.Changes, err = service.listChanges(applied); err != nil || request.Phase == api.PhaseCompare {
		return result, err
	}
	if isTransition && len(result.Changes) == 0 {
		result.IsApplied = true
		return result, nil
	}
	if isTransition {
		// Other nodes rely on the additions before this one finishes, so a restart must keep them.
		if err := service.rewriteFile(pending, next); err != nil {
			return result, fmt.Errorf("the configuration with both the old and the new peers: %w", err)
		}
	}
	if result, err = service.applyReloadable(applied, result); !result.IsApplied {
		return result, err
	}
	if err := pending.Commit(); err != nil {
		return result, fmt.Errorf("the changes are applied, but a restart would lose them: %w", err)
	}
	if service.observeInstall != nil {
		err = service.process.driver.Do(func(fabric.Instant) { service.observeInstall(next) })
	}
	return result, err
}

// checkUnattendedStart returns why next must not be saved. A crash or a power failure starts the node with it at
// any time, and every other node too. A fault that the running settings have as well must not block another change.
func (service *reloader[Settings]) checkUnattendedStart(next Settings) error {
	if err := CheckFiles(next); err != nil && CheckFiles(service.running) == nil {
		return err
	}
	if err := service.checkSuccessor(service.running, next); err != nil {
		return err
	}
	running := listResources(service.running)
	if err := running.checkAvailable(listResources(next)); err != nil && running.checkAvailable(running) == nil {
		return fmt.Errorf("the node could not start with the new file: %w; %s", err, manualInstallAdvice)
	}
	current, _ := any(service.running).(config.Reflector)
	if reflector, isReflector := any(next).(config.Reflector); isReflector && !isSameDirectory(current.DataDir, reflector.DataDir) {
		return fmt.Errorf("the next start would not find the store, which is in %s and not in data_dir %s; %s", current.DataDir, reflector.DataDir, manualInstallAdvice)
	}
	return nil
}

func isSameDirectory(leftPath, rightPath string) bool {
	if leftPath == rightPath {
		return true
	}
	left, leftErr := os.Stat(leftPath)
	right, rightErr := os.Stat(rightPath)
	return leftErr == nil && rightErr == nil && os.SameFile(left, right)
}

// rewriteFile replaces the content of pending by settings, and checks that the node can start with it.
func (service *reloader[Settings]) rewriteFile(pending *atomicfile.Pending, settings Settings) error {
	content, err := yaml.Marshal(settings)
	if err == nil {
		err = os.WriteFile(pending.Name(), append([]byte(transitionHeader), content...), 0o644)
	}
	if err == nil {
		_, err = service.load(pending.Name())
	}
	return err
}

// applyReloadable applies those settings of next that need no restart, and records the outcome in result.
func (service *reloader[Settings]) applyReloadable(next Settings, result api.ConfigResult) (api.ConfigResult, error) {
	process, merged := service.process, service.mergeReloadable(next)
	sealing, err := process.sealing.prepare(merged)
	if err != nil {
		return result, err
	}
	err = process.driver.Do(func(now fabric.Instant) {
		if refusal := service.apply(now, merged); refusal != nil {
			result.Refusal = refusal.Error()
		} else {
			process.sealing.apply(merged, sealing)
		}
	})
	if err != nil || result.Refusal != "" {
		return result, err
	}
	service.running, result.IsApplied = merged, true
	process.environment.Logger.Info("configuration applied", "changes", len(result.Changes))
	if process.drain != nil {
		// The drain of a link ends with the link. saveState logs a failure.
		_ = process.drain.saveState()
	}
	return result, nil
}
